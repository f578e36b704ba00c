# 1201. The clocks' tests had been loosened

**How it showed.** Found by a tester, who planted bugs in the mends of [1070](1070-a-new-disk-reads-the-clocks-before-it-joins.md) and [1072](1072-time-is-borrowed-only-from-machines-that-were-seen.md). Four passed every test of the clocks.

**The cause.** Three tests had come to ask less, and some conditions never had one.

| test | what it asks now |
|---|---|
| `clock.TestOnlyAMinorityThatIsKnownToBeFastIsNoSignOfALag` | the flag and the names apart, in four more rows: most clocks are still ahead, a peer concedes, or too few have the time |
| `sim.TestFastClocksThatBootRightAfterADiskWasLost` | a lag of at most 100 ms again, where it allowed two seconds |
| `sim.TestANewDiskThatHasReadFewClocksLosesNoTime` | that the slow links, and only they, held up the Join |
| `beacon.TestANewDiskJoinsOnlyOnceItHasReadMostVotersAndSavedItsLag` | it is new, and asks for each of the two conditions |

Five bugs are planted for them in `clocks.patch`. The product is unchanged, so there is no cost.
