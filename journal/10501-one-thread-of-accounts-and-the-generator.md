# 10501. What format 11 and receipts cost one thread, and what the generator costs

## Format 11

[The first mends](9900-what-the-first-mends-of-0.5-cost.md) may have cost `accounts` 6% of its peak. **They did cost about that.** In a replay on crowded cores, taking turns with 0.4, a command took 1.09 of the time. Both had the compiler's profile of 0.4.
Callgrind counts these for a command, without a profile and with no lanes.

| | instructions |
|---|---|
| 0.4 | 12,304 |
| with the mends, lanes' code, and [the lists of open calls](10500-three-new-mixes.md), which add about 100 | 12,920 |
| with the short cuts below | 12,762 |

No one mend is dear. Following the customer's ends took 89, the check that each level still has a call 95, stopping counts at their bound 83, and the time of service about 100.
We shortened the first three, and gave a call's record a path of its own. **That wins back a quarter,** which is too little to time. The rest is the mends' own work.

## Removing receipts

A second of `TH.BEGIN` was said to cost 1.6 times one of `TH.END` once receipts are removed. In a replay at the full size, on crowded cores, that was about 1.35 times before the 36th second and 1.5 after it.
Removing receipts takes 5.5% of the executor, and laps 2%. So most of the beat is that a `TH.BEGIN` adds a record, and a `TH.END` changes one.

We did not move the removals to the seconds of `TH.END`. That would take about 8% off the worst seconds, but only for traffic with this beat, and the table has room for the holes of just two such seconds.

## Fetching in stages lost

At the full size 13% of the time is spent in the prefetches of a group. [We spread those over its commands](../experiments/hot-path/staged-fetch.patch), so that they would come while others run.

| rows and records are asked for so many commands ahead | new time over old, at a quarter of the size |
|---|---|
| 2 and 1 | 1.08 |
| 3 and 2 | 1.12, with the profiler on |
| 6 and 3 | 1.08 |
| the old build again | 1.02 |

Our guess was that the waits would be hidden. We did not find out why they are not. A prefetch that misses the page tables may hold the processor up wherever it stands, and then a large burst shares that best.

## The generator

At 300,000 commands a second it took 2.5 cores of 18, and 70% of that was in the kernel, mostly for waking and for sockets.
Its own work for a command on accounts fell from 0.63 to 0.40 µs in `BenchmarkCalls`: it writes digits in place, looks in no map for a verdict, and reuses the blocks of its queue.
Even before that it offered 1.6 million a second, with 3.4 cores, though up to 119 ms late beside an overloaded store.

| `--threads`, at 200,000 a second | 8, the default | 4 | 3 | 2 |
|---|---|---|---|---|
| cores | 2.4 | 2.0 | 1.7 | 1.4 |
| the store's cores | 9.1 | 8.8 | 8.0 | 8.0 |

These are single runs of 8 s, one after another. **The default stays.** The store also took less with fewer threads, so they seem to send an easier load, and the figures would no longer compare with earlier ones.
