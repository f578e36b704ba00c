# 1240. The agreed clock stood still for a stranded reserve

**How it showed.** Found by a tester, on real processes, in an attack on [1049](1049-a-reserve-was-judged-by-an-old-clock.md). A replica was cut off with reserves proposed. They were retried elsewhere and settled, and then the majority was lost.
When the replica came back, 12 or 20 s later, they opened the settled holds again: in 5 of 5 rounds with two others paused, 3 of 3 with all links cut, and 3 of 3 with all killed. With no outage none did at 12 s, but cuts of 5.1 s went wrong in 2 of 13 rounds. Builds from before 1049 do the same.

**The cause.** A proposed reserve is judged by the agreed clock, which moves only at a barrier, and none passes without a majority. When one forms again, what is already in a lane is chosen before a barrier has brought the clock up to date.

**The tests.** `sim.TestAReserveThatIsStrandedThroughAnOutageDoesNotRun` shows all three outages, and is expected to fail. Its control, `TestAReserveThatIsStrandedWhileTheOthersServeDoesNotRun`, passes.

**An id is safe.** Its record is kept by the same clock that judges the try, so a late try either finds it or is refused. `sim.TestATryThatIsStrandedThroughAnOutageChargesOnce` shows that in the same outages, with an id of two seconds, also around a reserve.

**It is open,** and among the README's known issues.
