# A copy of the folders that ran elsewhere was believed

**How it showed.** By asking what else looks like [one restore on one machine](139-one-restore-erased-a-cluster.md), and then in the simulator. All five folders are copied and run as a second cluster, say for a trial. One of them later meets the original, by a wrong disk or a wrong address.

**Cause.** The copies have the original's name, so their longer history passes for news.

**Mend, in part.** Each frame and beacon says how long the sender's base is, and which of the receiver's Joins is the last in it (`paxos/witness.go`). In one history these only grow together. So a replica ignores a peer whose longer history lacks its own last Join. A member also ignores one that knows a later Join from its own folder, and exits only if a majority does. A replica that a majority ignores is told so, and stops as for any fork, with its folder kept.

**Still open.** A replica that is starting cannot refuse a later Join from its own folder: that is exactly what it would see if its disk had been rolled back, and ignoring the one peer who knows better would lose acknowledged commands. Telling the two apart needs a fingerprint of the whole history up to the receiver's base, which no replica keeps for bases that it has passed. A member whose own copy was never started is not protected either.

**Tests.** `sim.TestACopyThatHasRunElsewhereIsNotBelieved`, and `TestReplicasThatStartBesideACopyThatRanFurtherAndRestarted`, which is expected to fail.

**Cost.** About ten bytes in each frame. The effect on speed was not measured.

**The attack.** A copy did not need the longer history: any that had been started more often made starting replicas give up their disks.
A second attempt [mended that](335-a-join-has-a-place.md), and narrowed what is still open.

**Later.** [Terms](452-a-history-remembers-its-terms.md) have since mended most of what was left.
