# Release the log at once, overwrite it late

**Problem.** A replica that catches up pins nothing, so the checkpoint that it fetches and the history after it can vanish under it. The design's answer was to record live traffic during the transfer, and to hurry as the checkpoint ages.

**Options.**

| | cost |
|---|---|
| record live traffic while pulling the snapshot | a second way into the log, for batches out of order; and the history between the checkpoint and the start of the transfer must still be fetched |
| ask for a fresh checkpoint when a replica returns | a snapshot on every replica for each return; impossible when the returning one is needed for the majority |
| **keep what is released until its room is needed** | a busy replica's disk sits near its bound, not near its need |

Only the third was built. The log is a ring. A snapshot's slot is overwritten when the checkpoint after next begins, and history when the ring comes round. So the newest checkpoint and all that follows it stay for at least a whole further interval. One mechanism, reading a peer's log from a position, serves both a replica that lost one message and one that has just installed a snapshot.

**Measured**, 20 million keys at 300,000 commands/s on one busy machine: a wiped replica fetched 191 MB in 3.7 s, loaded it in 4.7 s, and voted 14 s after its start.

**Installing is restarting.** The snapshot is committed with a pointer to a restatement in the replica's own log, and the Node is opened again from the disk. Swapping the state in place would save loading time, and would be a second recovery path that runs once a month.

**Any barrier can be a checkpoint**, since the state at every barrier is exactly a cover. A replica that is short of room, as one replaying history at ten times live speed is, captures the next barrier by itself.

**What failed.**

- The index from extensions to log positions is sparse, so for a replica that had just installed the newest snapshot it could point before the oldest file. Every donor said "gone", and no newer snapshot existed. Seed 113 of the simulator's first campaign stalled on it.
- Work queued behind a failed disk operation ran anyway, and panicked on a writer that had never opened (seed 16).
- We believed that a reserve at the end of the log was enough to reach the next barrier. But every start and every election logs a little, and seeds 24876 and 52042 restarted replicas until all logs were full with no barrier chosen: a stall that no restart could end. Any finite reserve fails that way. A replica may now save its base between barriers, when it has applied nothing beyond it, which is always so after a replay. A snapshot therefore had to carry each client session's floor, which until then was taken to equal its acknowledgement. That also replaced an earlier mend, in which a replica with a full log asked the coordinator for a checkpoint.
- That was still not enough (seeds 62079 and 68344): a replica that kept dying during one capture used up the reserve with its starts, and had no room left to begin the next. A start now logs nothing while there is no room.
- The limit on kept values only hurried a capture. With a stalled snapshot disk they could have grown to a copy of the table. Review found it; the replica now stops taking batches.
- One group of the log can be far larger than a frame may be, after a stalled disk. A cursor now points inside a group.

**The pace of a capture** was at first never below 32 MiB/s. With 2 million keys at 300,000 commands/s that put all its work into a few seconds, in which p99 went from 10.5 to 21 ms, and under overload it took the processor from commands that were already late. Now only the deadline drives a busy replica's capture, and the 32 MiB/s is for an idle one.

**The shares are fixed**: 36% of the disk for each snapshot, 28% for the log. Our first guess of 32% held 17.9 million keys of 32 bytes in 4 GiB, where 20 million were promised. Keys are counted at their largest and before compression, so a snapshot of the public workload fills a small part of its slot. Giving that room to the log would make checkpoints rarer, but the log would then have to shrink when the keys grow. We left it.
