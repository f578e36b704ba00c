# Two fast clocks were taken for a lag, and a power cut was lost

**How it showed.** Found by a tester, on real processes. Two clocks of five were an hour fast. All machines lost power for 15 s, those two booted with right clocks, and a third had lost its disk.
The cluster's time then lagged by the whole cut, and keys and holds outlived their time.

**The cause.** The two labels said to take an hour off, so the right calendars read as slow. A calendar that has gone back borrows the time from its peers, unless its label says that time lagged behind some calendar:
then those peers may not have conceded. The two fast clocks had set that flag themselves.

**The mend** is in `clock/memory.go`. While all machines are heard and have the cluster's time, a minority of calendars that are ahead is noted as merely fast. Those set the flag no longer, even when the others then fall silent one by one.
A machine that was one of them, and has certainly been set back, borrows at once up to what its calendar now shows.

**Tests.** `sim.TestFastClocksThatBootRightLoseNoTime` and `clock.TestOnlyAMinorityThatIsKnownToBeFastIsNoSignOfALag` fail with the bugs planted, from `clocks.patch`.

**What cannot be mended.** Say that the two were ten seconds fast, the power is off for a minute, and the fifth machine is absent or blank. They boot right, and nothing shows that they were set.
The disks, clocks and messages are the same if the cut took fifty seconds and the other two clocks were put forward by ten. The replicas choose the earlier time, which ends nothing early.
`sim.TestFastClocksThatAreSetBackByLessThanTheStop` is expected to fail.

**What is left.** A clock is noted as merely fast only once all machines have been heard. So the cut is still lost if the disk died before the clocks went fast, as a tester showed on real processes.
`sim.TestFastClocksThatBootRightAfterADiskWasLost` is expected to fail. No mend was tried: an absent machine may have time that it has not conceded, and borrowing that would end keys early.

**The cost.** None that is known. No format changes.

**Since then,** what was left [is mended](1072-time-is-borrowed-only-from-machines-that-were-seen.md), and so is a way in which this mend ended keys early.
