# 1072. Time is borrowed only from machines that were seen

**How it showed.** In two ways, both left by [982](982-fast-clocks-were-taken-for-a-lag.md).

1. Found by a tester, on real processes. A disk died, two clocks went an hour fast, and those were set right in a power cut. Time lagged by the whole cut.
2. Found by a review of the code, and shown by the simulator. Two clocks were fast, two machines went down, and the fifth was frozen for 20 s, so that time lagged. After a power cut its clock had gone back.
   It borrowed the time from the two that had been down, and keys ended 19 s early.

**The cause.** A label said only whether a calendar that has gone back may borrow, and not from whom. In the first case it said no because of one absent machine.
In the second it said yes, since fast clocks that concede look just as they did before.

**The mend** is in `clock/memory.go`. The label names the machines that have not been seen at the cluster's time since that may last have fallen behind, and nothing is borrowed from those.
So a minority of calendars that are ahead no longer needs all machines to be heard. A machine whose own calendar is right cannot see the fast ones concede to it, so beside them it names every machine that it does not hear.

**What cannot be mended.** Let A and B be an hour fast, C right, and D and E away. After a power cut A and B are right, and meet D. They see the same if they were right all along, C was an hour slow and had put time behind, and their own clocks went back in a short cut.
To take D's time would then end an hour of keys. So a lender must have been seen, and the cut is lost if too few were.

**Tests.** `sim.TestFastClocksThatBootRightAfterADiskWasLost` was expected to fail, and `TestAFrozenMachineBesideFastClocksBorrowsNothingBack` failed without the mend. `TestNothingIsBorrowedFromAMachineThatWasAway` guards the names.
Each has a planted bug in `clocks.patch`. `clock.TestOnlyAMinorityThatIsKnownToBeFastIsNoSignOfALag` now asks whether a silent peer may lend, where it asked for the flag.

**The cost.** While some clock is fast, a label is written whenever a peer falls silent or returns. A clock that then goes back in a power cut borrows nothing from a machine that was down, so a bare majority with that one can lose the cut, where it did not.
The names share the flag's byte, so the format stays 7: an earlier build reads any of them as the flag, and borrows nothing.
