# 1203. A jump was followed during the wait

**How it showed.** Found by a tester, on real processes. All five machines rebooted, and three ran for 8 s while they waited for the rest. Their clocks then jumped forward, and an hour of keys ended. It was a regression, from [1154](1154-one-broken-link-hid-an-empty-folder.md).

**The cause.** A calendar may jump until its replica has found the time, since a time service may still be setting it. That used to take two seconds among a majority. Since 1154 it takes until after the Join, which can be hours.

**The mend.** Jumps are held back from the moment when the time would have been found, had no anchor been awaited (`Booted` in `clock/clock.go`).

**The test.** `sim.TestAJumpIsNotFollowedWhileAnAnchorIsAwaited` failed without the mend, and its bug is planted in `clocks.patch`.

**The cost.** None beyond what held before 1154: a clock that is set right in that wait is approached, and not followed.

**Since then,** two older ways in which an empty folder failed to hold back rebooted clocks have been found. [One is mended](1230-an-empty-folder-kept-its-time-to-itself.md), and [one is open](1231-a-founder-took-an-old-cluster-for-new.md).
