# 3232. A stalled change of voters made time lag

**Who found it.** An independent check of the core.

**How it showed.** New voters whose clocks were 50 ms ahead were paused for a second as the Stop was chosen. Time was then a second behind every clock. With slow clocks it lost any longer pause too.

**The cause.** A bulletin that had waited out the pause replaced a good reading, and its earliest end was taken. After two seconds there was no reading, and time went on from the Stop's stamp.

**The mend.** A follower keeps the tighter of two readings, unless the later one proves it wrong. For longer pauses it has its stopwatch: see [3231](3231-a-stalled-change-made-time-jump.md).

**The test.** `sim.TestAStalledChangeDoesNotMoveTime`.

**The cost.** None.
