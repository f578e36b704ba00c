# 925. The nearest replica won every race for a key

**How it showed.** With zones 10 ms apart, gateways kept a hash busy through an edge. An `EXPIRE` of it at a replica in another zone got `TRYAGAIN` nearly every time. Found by a tester, on real processes.

**The cause.** Both become commits, and race. [Only plain writes yielded](184-plain-writes-starved-a-script-on-a-hot-key.md) to a commit that insisted, since a race of commits was taken to be even. It is not if one has the shorter way.

**The mend.** A runner does not start a call that may write on a contested key, for up to a quarter of its deadline. It does if a call in that key's queue insists, since the contest is then its own.
The wait is before the run, and not in the replica's queue, where a commit would hold up the others of its user.

**The test.** `sim.TestADistantReplicasScriptIsNotStarvedByANearOnes`. The distant script now takes 142 ms at a round trip of 20. The planted bug is in `progress.patch`.

**The cost.** The key's other calls wait for about three of the distant replica's round trips, and take the runner's memory meanwhile. If that fills, more of that user's calls get `TRYAGAIN`. Throughput was not measured.
