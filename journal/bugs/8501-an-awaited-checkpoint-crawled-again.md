# 8501. A checkpoint that was asked for crawled again

**How it showed.** `make faults-hostile` failed in its `roomy` round, seed 50000, on three cores of its own: a replica had not ended a checkpoint in ten seconds. The host withheld nothing, and the cores were a tenth idle.
The round failed alike with each step of each merge logged. The slowest replica had folded 13 of 17 MB in 8.1 s, and had worked for 1.5 s of those.

**The cause.** [7602](7602-a-checkpoint-crawled.md) lets awaited work ignore its turns, but not while the syncs that meet its writes take 1.5 times as long as the others. That was to tell a slow disk from crowded cores.
It does not: here it held for 227 steps of 242. So the work went back to steps of 32 KiB in a fifth of the time.

**The mend.** That measure now decides only the size of a step. Work that is behind waits for no turn until the state is *written* at half of the least pace, since a slow disk feels only what is written.

| rule | slowest merge in the round | the round's checkpoints | simulated p99 at 25 MiB a second, 3 and 5 replicas (1.75 ms usually) |
|---|---|---|---|
| as it was | 1.6 MB a second | failed in the third attack | 3.09 and 2.09 ms |
| small steps in any turn, until half of the least pace is folded | 8 MB a second | failed in the fifth: two merges of 47 MB | 3.20 and 2.48 |
| the same until a third | not run | not run | 3.09 and 2.09 |
| the same until all of it | not run | not run | **3.74**, which fails, and 2.58 |
| **the same until half of it is written** | 14 MB a second for 47 MB, and 6 for the small ones | all ended | 3.14 and 2.33 |

**What is left.** A replica that is asked a moment after the others may still wait for two merges. It could give up the first, but a backup at a peer needs that one's digest.

**Tests.** `checkpoint.TestAnAwaitedMergeThatSlowsTheLogDoesNotCrawlEither`, with a planted bug, and `TestAnAwaitedMergeThatWritesLittleMakesUpItsLag`.
