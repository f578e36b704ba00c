# 1202. A restart forgot who had been seen

**How it showed.** Found by a tester, on real processes. Two clocks were an hour fast, a third machine went down, and the fast ones' processes restarted. In a power cut those clocks were set right, and a disk was lost. Time lagged by the whole cut.

**The cause.** The label names the machines that [may not lend](1072-time-is-borrowed-only-from-machines-that-were-seen.md). A new process does not go on from those names, but names every machine that it does not hear.

**A mend that failed.** If the machine had stayed up and its own clock was fast, the new process went on from the label. Its lead would grow with any time that the cluster had lost meanwhile, and a clock that had been set back was noticed first.
That mended the case, in the simulator and on real processes. But another developer found a history in which it ended keys 19 s early. The machine is frozen while its process is down, and the cluster loses just as much time to another frozen one.
Its lead is then as before, and the one peer that has conceded looks like a fast one. After a power cut it borrowed the lost time back from a machine that had been away throughout.
The label does not say whose clocks were fast, which would tell that peer apart. Keys that end late are the lesser harm, so the mend was not kept.

**It is open.** `sim.TestFastClocksThatRestartRememberWhomTheyHaveSeen` is expected to fail. `TestARestartedFastClockBorrowsNothingFromBeforeItsStop` has the other history, and failed with the mend.

**Since then** it [has been mended](1471-a-restart-remembers-whose-clocks-were-fast.md).
