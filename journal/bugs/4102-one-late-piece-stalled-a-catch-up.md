# 4102. One late piece stalled a catch-up

**Found by** the simulator, at `-strict -seed 936`, with the first form of [4101](4101-a-proposer-withholds-its-own-vote.md), which only moved its timing. It was not shown on real processes.

**How it showed.** After a partition of 11 s had healed, a replica stayed behind for over 20 s.

**The cause.** The wait for a donor is twice the longest that a piece has lately taken. One piece had sat out the partition, and the next request was lost.
A replica that was paused for 15 minutes would likewise have waited 30 for a donor whose disk had hung.

**The mend.** A piece that comes in an open stream counts for at most the present limit. One whose stream was given up counts only if the one before was as late.

**The test.** `catchup.TestAPieceThatSatOutAPauseMakesNobodyWaitForASilentDonor`. That seed passes on the code on which it failed, with this mend alone.
The test that history is given as long as it took now delays two pieces, and not one.

**The cost.** A link on which every piece takes seconds wastes one more try. That was not timed.
