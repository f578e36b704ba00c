# 1231. A founder took an old cluster for new

**How it showed.** Found by a tester, on real processes. It is the case of [1071](1071-rebooted-clocks-did-not-wait-for-an-empty-folder.md), where one of the rebooted machines had been founded and had never run. An hour of keys ended.

**The cause.** A replica without an agreed time awaited no anchor, so that a founding does not wait. This one believed the rebooted clocks, if it read them before it had caught up.
[1230](1230-an-empty-folder-kept-its-time-to-itself.md) alone left that in two of six runs in which the anchor started late.

**A mend that failed.** A peer that has a floor before it has found the time shows that the cluster has had one. A replica without an agreed time took that as a reason to wait as the others do.
That mended the case on real processes, and passed the clocks' tests and 1,300 seeds. But it broke four of the simulator's tests of copies and forks.
In `TestACopyThatRunsBesideTheOriginalsIsNotBelieved` the originals gave way to the copy, and nobody was ready. Why was not traced, and the mend was undone.
It also delayed replicas on new disks, which have no agreed time either. A form that leaves those out has not been tried.

**It is open.** `clock.TestAFounderThatNeverRanAwaitsAnAnchor` is expected to fail. Start every founder once, and it cannot happen.

**Since then** it [has been mended](1470-a-replica-without-a-history-waits-for-an-anchor.md).
