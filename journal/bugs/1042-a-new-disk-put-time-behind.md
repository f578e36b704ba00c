# 1042. A new disk put a bare majority behind

**How it showed.** Found by the simulator, in the trial of [980](980-right-clocks-lost-time.md), about once in 1,300 seeds. That trial does not judge such a run, so no test showed the bug.

**The cause.** A replica on a new disk believes its calendar only once a majority of the others bears it out (`clock/blank.go`). It can join without having read so many clocks.
If only a bare majority is then left, the others concede to its time, which comes from the agreed clock.

**It is worse than was thought.** The README said that it costs about a second. Writing the test showed that a restart of that replica adds the whole stop: stops of 0, 20 and 100 seconds left time behind by 0.9, 20.9 and 100.9.
That was seen only in the simulator. Nothing ends early.

**It is open.** No mend was built. If it believed its calendar, time could jump over what its former disk had conceded, and keys would end early, which is worse. If it waited for another clock, a connected majority would not answer.

**The test.** `sim.TestANewDiskThatHasReadFewClocksLosesNoTime` is expected to fail. It also requires that the same faults cost nothing if the replica has read every clock.

**Since then,** it [is mended](1070-a-new-disk-reads-the-clocks-before-it-joins.md).
