# 3231. A stalled change of voters made time jump

**Who found it.** An independent check of the core.

**How it showed.** The voters moved from A to B, and time came to lag by 40 s. They moved back, and A was paused or killed as the Stop was chosen. Time jumped by the whole lag, so keys, holds and ids ended early.

**The cause.** A follower's reading of the time lasted two seconds, and only in memory. After that the Stop found the stopwatch and the calendar that the machine had left when it last voted.

**The mend.** A follower keeps its stopwatch and its calendar at the cluster's time, as often as a voter does.

**The test.** `sim.TestAStalledChangeDoesNotMakeUpALag`.

**The cost.** A follower writes 33 bytes to memory every 30 ms.
