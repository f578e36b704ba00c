# 814. Every time was one seed

**How it showed.** Found by a tester, on real processes. A sliding log seeded `math.random` with the time, and named its entries by the draw. It admitted 200 requests of 200 under a limit of 10, where Redis admits 10.

**The cause.** The library cuts every integer argument to 32 bits by taking the nearest that fits. So all seeds from 2^31 up were one. The comparison with Redis could not see that, since the two draw different numbers anyway.

**The mend.** A seed wraps around, as in C.

**The test.** `lua.TestTimesAreDifferentSeeds`, with a planted bug in `lua.patch`. The first case now admits 10.

**The cost.** None.
