# 1071. Rebooted clocks did not wait for an empty folder

**How it showed.** Found by a review of the code, at the end of [983](983-an-anchor-was-lost-with-its-folder.md), and then shown by the simulator. Four machines rebooted with clocks an hour ahead, the last six seconds after the rest.
The fifth had stayed up, and ran on an empty folder. An hour of keys ended.

**The cause.** The first three waited two seconds for an anchor, and then believed each other. The fifth tells its time only once a majority of the others votes, which took the fourth.

**The mend.** A replica without a folder already says so to its peers. One that has a disk, has heard no anchor and has not joined yet now waits until two seconds after it last heard that (`Await` in `clock/anchor.go`).
It could not serve before its Join anyway. By then a majority votes, so the silent machine speaks.

**Tests.** `sim.TestAnAnchorWithoutAFolderIsAwaitedThoughTheOthersBootInTurn` failed without the mend, and its bug is planted in `clocks.patch`. `TestAMachineWithoutAFolderIsNotAwaitedForEver` has one that never speaks.

**The cost.** If such a machine is heard and cannot hear, a majority that has rebooted serves up to two seconds later. No format or protocol changes.

**Since then** this wait has been [taken out](1044-waiting-machines-kept-no-time.md), and another mend covers the case.
