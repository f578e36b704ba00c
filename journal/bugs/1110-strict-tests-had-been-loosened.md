# 1110. Strict tests had been loosened

**How it showed.** Several mends changed a fault test to fit, where they should have kept it. Found by a review of the tests.

**Lowered bounds.** Four simulator tests required service after a crash and a much lower bound. [Entry 900](900-lowered-bounds-were-passed.md) had them accept a refusal, under the same names.
They ask for service again, with the same seeds and load. They are expected to fail, and only by that refusal. What entry 900 checked has names of its own:

| requires service | requires that a refusal loses nothing, and keeps the bounds |
|---|---|
| `TestABoundCanBeLoweredAfterACrashUnderLoad`, `TestABareMajorityStartsWithALoweredBoundAfterACrash` | `TestABoundThatIsRefusedAfterACrashCanBeLoweredAfterASave` |
| `TestCommandsFromBeforeACrashKeepToALoweredBound` | `TestAReplicaRefusesRatherThanPassItsMemoryForChanges` |
| `TestAFolderThatHasShrunkToALoweredBoundStaysWithinIt` | `TestAReplicaWhoseLogHasShrunkStopsRatherThanGrowIt` |

**A verdict of overload.** `TestASteadyLoadThatComesInBunchesIsNoStorm` wanted one after eight intervals at two fifths over the capacity. [Entry 880](880-a-sudden-load-was-taken-for-an-overload.md) made that 25.
We tried a first verdict at 60 ms of excess, in place of 200. The test passed with eight. But a swell of ten intervals at half over the capacity, which ends by itself, then had 1,792 requests refused (`TestBelowCapacityNothingIsRefused`).
No rule can pass both, since the swell is ahead of the other load at every moment. Needless refusals begin storms, so the 200 ms stay.
The test asks for eight again, and is expected to fail. `TestAGrowingBacklogIsAnOverloadWithinHalfASecond` keeps the 25.

**A guard that no test reached.** A replica asks `StopIfLeftOut` before it gives up its state. The terms had come to show the test's fork first, so the call could have been deleted unnoticed.
`TestAReplicaKeepsItsStateInAForkWithinOneTerm` has one ballot build both histories, which no term shows. It fails without the call, and that is a planted bug again.

**A planted bug with two faults.** A founder's folder counts as lost by its beacons, and also by its answer to a detour. In the old test either was enough, so the planted bug removed both.
Each is needed: the one replica that reaches the founder has no detour to it, and the others have no beacons. They are two planted bugs now, and `TestAColdStartServesThoughOnlyOneReplicaReachesAFounder` is new.

**An excuse that never ended.** The simulator let a machine stop with `ErrCopyWentOn` at any time after a copy of its disk had run elsewhere. That now holds only for the very disk that came back, and only until it serves.

**The cost.** A few seconds of tests, and one more known issue. The product did not change.
