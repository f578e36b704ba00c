# 3212. Millions of holds loaded too slowly to rejoin

**Who found it.** An independent check of disks.

**How it showed.** With 4 million open holds and a small log, or 9 million at the default bounds, a restarted replica never rejoined under traffic. The peers' logs wrapped during its load, so it fetched a state, and loaded again.

**The cause.** Holds are saved in the order of their hashes, and were sorted in one by one. Each missed the cache all the way down its counter's tree. Each split of a block of endings moved the list of all blocks, which is quadratic.

**The mend.** A load gathers both, and sorts them once. `BenchmarkLoadHolds` took these times, on a busy host:

| holds | before | now |
|---|---|---|
| 1 million | 3.5 s | 2.3 s |
| 4 million | 20.9 s | 6.7 s |
| 9 million | 75.4 s | 19.1 s |

**What stays.** A replica still loads everything after it has fetched a state. So it never rejoins if a load takes longer than the logs last.
Keeping the history on its own disk meanwhile would only double that limit. The mend is to apply the fetched changes to the machine in memory, which was not tried.

**The test.** `quota.TestALoadEntersManyHoldsInTheOrderOfTheirEnds` goes by the layout in memory, and not by the time.

**The cost.** A load takes up to 20 bytes more for each hold, until it ends.
