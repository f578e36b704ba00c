# 301. An outvoted majority gave up the only copy

**How it showed.** One replica's memory failed and two new disks copied its state. The two sound replicas merged a checkpoint and were cut
off, and the other three acknowledged and saved more commands. When the verdict reached those three, they all gave up their states. Those
commands were then left only in parts of logs that were free for reuse.

**The cause.** Elsewhere a replica gives up its state only with proof that it lacks something chosen, so that some majority always has
the whole history. The [digest vote](142-copies-of-a-rotten-value-outvoted-the-sound-replicas.md) asked for no such proof.

**The mend.** An outvoted replica stops answering and offering its state at once. It gives the state up only when a peer with the right
digest is connected, and has reached the last cut that is saved here. Its own log holds the rest.

**The test.** `TestAnOutvotedMajorityKeepsWhatTheSoundReplicasLack` and `TestAnOutvotedStateIsNotOffered`, each with a planted bug.

**The cost.** If the sound replicas are further behind than the logs reach, the cluster stops with every folder intact, and
[an operator decides](../../docs/operating/runbook.md#replicas-differ). That takes a wrong state on a majority.
