# 7602. A checkpoint that was asked for crawled

**How it showed.** In a round of `make faults-hostile` (seed 40000), on a host with a load of 80, three replicas of five had not ended a checkpoint in ten seconds. That had been seen once before, and never explained.

**The cause, by reading.** Two rules that protect the log multiply on crowded cores. Uneven syncs shrink the steps to 32 KiB, and a replica takes steps only in its turn, which is 20 ms of every 100.
A step then takes about a whole turn, however small it is, which makes 0.3 MB a second. Work that starved was given its normal priority, but neither more steps nor larger ones.
Replicas whose requests pass their barriers later also wait for a second merge, which is why some had ended and some had not.

**The mend.** Work that somebody awaits, and that has not made half of the least pace, waits for no turn and takes steps of 256 KiB.

Two clusters with full stores of 16 MiB ran side by side on five cores, beside ten busy loops. Each replica was asked three times.

| | seconds until it had ended |
|---|---|
| before | 2.1 to 4.2 |
| after | 0.7 to 1.6 |

That run did not reach ten seconds, and the round's logs do not show its steps. So this is the likely cause, and no more.

**Our first guess** was that a step at low priority held up the urgent ones. But that priority still gets a tenth of a core.

**Test.** `checkpoint.TestAnAwaitedMergeDoesNotCrawlThroughItsTurns`, with a planted bug.

**That mend hurried on a slow disk too.** At 25 MiB a second, p99 in an awaited checkpoint went from 1.74 to 3.81 ms, and `sim.TestP99StaysWithinTwiceTheUsualDuringACheckpoint` failed.
We take it that crowded cores slow all of the log's syncs alike, while a slow disk slows those that meet a write of the state. So the work now hurries only while those take under 1.5 times as long as the others, and that p99 is 3.09 ms. The two clusters above were not timed again.
