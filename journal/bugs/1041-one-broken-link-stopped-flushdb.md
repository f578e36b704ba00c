# 1041. One broken link stopped FLUSHDB and backups at a replica

**How it showed.** With only its link to the coordinator broken, a replica stayed ready and served reads and writes. But each `FLUSHDB` got `TRYAGAIN`, and a backup from it failed after a minute.
Both worked once the link was mended. Found by a tester, on real processes. Earlier builds do the same.

**The cause.** Both wait for a barrier of the replica's own (`replica/fence.go`). It proposes none unless it is in touch with a coordinator, since a barrier that nobody places holds up every command.

**It stayed open** until [1092](1092-a-barrier-goes-round-a-broken-link.md). The replica would have to learn from its peers that they have a coordinator which will place its barrier. A mistake in that would stop writes, which is worse than the bug.

**The test.** `sim.TestACheckpointRequestEndsThoughTheLinkToTheCoordinatorIsBroken` was expected to fail. It also required that the request ends once the link is mended.
