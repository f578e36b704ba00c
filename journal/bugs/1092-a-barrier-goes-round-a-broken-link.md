# 1092. A barrier goes round a broken link

**How it showed.** With only its link to the coordinator broken, a replica served reads and writes, but could not run `FLUSHDB` or give a backup. Found by a tester, on real processes, and left open by [1041](1041-one-broken-link-stopped-flushdb.md).

**The cause.** Both wait for a barrier of the replica's own, and it proposed none without a coordinator of its own. But its conflicting commands already reach the coordinator by way of its peers, and a barrier can go the same way.

**The mend.** Every heartbeat says whether its sender has a coordinator. If those that do make a majority with this replica, it proposes the barriers that somebody waits for: a fence, and a checkpoint that was asked for.
All others are still left to replicas that are in touch with the coordinator.

**The test.** `sim.TestACheckpointRequestEndsThoughTheLinkToTheCoordinatorIsBroken` now passes. It also cuts the link in either direction alone, and beside a crash or a second cut.

**The cost.** No command commutes with a barrier, so all wait while it goes round. In the simulator a whole request takes 80 ms, with its two barriers.
