# 1231. A founder took an old cluster for new

**How it showed.** Found by a tester, on real processes. It is the case of [1071](1071-rebooted-clocks-did-not-wait-for-an-empty-folder.md), where one of the rebooted machines had been founded and had never run. An hour of keys ended.

**The cause.** A replica without an agreed time awaited no anchor, so that a founding does not wait. This one believed the rebooted clocks, if it read them before it had caught up.
[1230](1230-an-empty-folder-kept-its-time-to-itself.md) alone left that in two of five runs in which the anchor started late.

**The mend.** A peer that has a floor before it has found the time shows that the cluster has had one (`hasHistory` in `clock/anchor.go`). The founder then waits as the others do. It still needs no floors when that is over, and follows no jump meanwhile.

**The test.** `clock.TestAFounderThatNeverRanAwaitsAnAnchor` fails without the mend, and its bug is planted in `clocks.patch`. The tester's case was rerun on real processes. In the simulator it did not show.

**The cost.** Such a replica serves as late as its peers do, if a machine is silent. No format or protocol changes.
