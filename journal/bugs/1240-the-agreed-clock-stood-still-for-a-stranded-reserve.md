# 1240. The agreed clock stood still for a stranded reserve

**How it showed.** Found by a tester, on real processes, in an attack on [1049](1049-a-reserve-was-judged-by-an-old-clock.md). A replica was cut off with reserves proposed. They were retried elsewhere and settled, and then the majority was lost.
When the replica came back, 12 or 20 s later, they opened the settled holds again: in 5 of 5 rounds with two others paused, 3 of 3 with all links cut, and 3 of 3 with all killed. With no outage none did at 12 s, but cuts of 5.1 s went wrong in 2 of 13 rounds. Builds from before 1049 do the same.

**The cause.** A proposed reserve is judged by the agreed clock, which moves only at a barrier, and none passes without a majority. When one forms again, what is already in a lane is chosen before a barrier has brought the clock up to date.

**The tests.** `sim.TestAReserveThatIsStrandedThroughAnOutageDoesNotRun` shows all three outages, and is expected to fail. Its control, `TestAReserveThatIsStrandedWhileTheOthersServeDoesNotRun`, passes.

**An id is safe.** Its record is kept by the same clock that judges the try, so a late try either finds it or is refused. `sim.TestATryThatIsStrandedThroughAnOutageChargesOnce` shows that in the same outages, with an id of two seconds, also around a reserve.

**It is open,** and among the README's known issues.

## An attempt that was not kept

**What was built.** A settled hold was remembered for the grace, in thirty lines of `quota/hold.go` and `quota/once.go`. `settle` wrote a record among the ids, named by the key and a hash of the hold's name, which ended at once and so was kept for five seconds of the agreed clock.
`isHeldUp` refused a reserve that was stamped before that record's end. Once the record is gone, the clock refuses the reserve anyway. No record has a new layout.

**What it did.** The simulator's three outages all left 90. On real processes, so did 3 of 3 rounds with two replicas paused, and 3 of 3 with all killed. The simulator's other tests of reserves, holds and lag passed, and so did 1,000 seeds.

**How it failed.**

- `quota.TestEstimatesAreUpperBounds` failed. A numbered reserve's refusal is stored in its session, and has 86 bytes where 58 are allowed for. The refusal of a reserve that is past its grace is just as long without the attempt, but that test does not meet one.
- `quota.TestApplyDoesNotAllocate` failed, with four allocations a batch.
- Stamps of two replicas can be 30 ms apart, so they do not say which command came first. In the state machine alone, a stranded reserve that was stamped 5 ms after the settling still opened the hold. A new use of the name that was stamped 10 ms before it was refused as held up.
- A settled hold kept most of its room for five seconds. A store of 1 MiB was full after 4,915 pairs of a reserve and a settling in that time. Without the attempt it took all 100,000.

**What it lacked.** The bounds on what a settling can add, in `growth.go` and `MaxChangeBytes`, did not count the record. A script's draft did not load it, and it counted as an id. And every settling changed the state otherwise than in earlier builds of format 7, so it needs a format of its own.

**What to try next.** The idea holds for the outage. Give the record a kind of its own in a new format, with its room paid for by the reserve, and compare stamps with a margin.
The other way, to order a fresh barrier before a stranded lane, was not built. An extension puts its barriers last, and what may have been chosen fast must come first, so it changes the protocol.
