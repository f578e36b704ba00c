# 2030. What each kind of command costs

**Problem.** `metered` at 300,000 a second missed 4 to 12%, and [its slow requests waited for the executor](1810-where-a-slow-request-waits.md). That may take 830 ns for a command.

**How it was measured.** These virtual machines count no instructions, and the machine was very busy. So four replays ran at once, with a quarter of the keys. Compare only within a row.
From "What gained" on they also swapped cores every 150 ms, and two copies of one binary then agreed to 4%.

## Where the earlier gains went

[Entry 1830](1830-a-leaner-executor.md) added up to a quarter, and the cluster showed 5 to 8%. These are two rounds, without the compiler's profile unless it says so.

| ns a command | |
|---|---|
| meters, sliding windows, ownership and plans | 1,545, 1,677 to 1,606, 1,683 |
| the feed of events, as it first came | 1,403, 1,141 to 1,513, 1,453 |
| the feed as it is, off and on, with the profile | 1,023, 1,050 to 1,094, 1,107 |
| a joint hold as one record, and going down trees together | 1,297, 1,428 to 1,346, 1,237 |
| all of that day after the first row | 1,539, 1,396 to 1,267, 1,190 |

Only the feed shows, with 6%. Its list of open holds is about half of that, and it stays, since it reports lapses. The replay has kept 15 to 18%.
A real replica also spent 4 to 16% on the sweeper's timer, which the replay lacks. The rest is unexplained.

## By kind

By [a clock around each command](../experiments/long-tasks), whose 35 ns are included, as is the command's session.

| ns | share of commands | each, before | each, after | in an average command, after |
|---|---|---|---|---|
| `TH.TAKE` | 36% | 460 | 318 | 115 |
| `TH.WINDOW` | 16% | 418 | 279 | 45 |
| `TH.ALL` of four debits | 15% | 1,311 | 638 | 93 |
| `TH.ONCE` | 10% | 924 | 820 | 85 |
| `TH.RESERVE` | 9% | 1,338 | 1,186 | 107 |
| `TH.SETTLE` | 9% | 892 | 999 | 90 |
| decoding and hashing | | 161 | 157 | 157 |
| fetching records | | 120 | 114 | 114 |
| fetching trees, before a group runs | | 64 | 32 | 32 |
| deleting ids and tombstones | | 130 | 94 | 94 |

## What gained

| change | replay, ns |
|---|---|
| **short cuts that change a record in place,** for granted takes, windows, debits under an id, and `TH.ALL` of debits | 883, 1,000, 1,150 to 730, 851, 940 |
| ended ids are deleted as fast as new ones come, and not twice as fast | 730 to 725 |
| and from both ends of a list, so that ids and tombstones go in the mix in which they come | 993, 842 to 966, 811 |
| asking early for what a counter's first and last hold change | 725, 826 to 718, 860: nothing by itself |
| going down the trees a level between each two commands | 860 to 797 and 809 |
| a fresh profile for the compiler; not kept | 815, 878 to 795, 883 |
| deleting 16 at a time and not 32; not kept | 966, 811 to 945, 813 |

A search without branches in the list of open holds was not timed alone. In all, `metered` went from 1,228 and 1,049 to 966 and 811, `norrland` from 366 to 336, and `campaigns` from 1,384 to 1,179.
`requests`, which takes no short cut, was 1%, 1%, 4% and 11% slower.

On five replicas and four edges, on 32 calm AMD cores, with [entry 2031](2031-the-executors-longest-tasks.md). Three runs each way, in turn, with a quarter of the keys. No answer was wrong, and none failed.

| `metered` | before | after |
|---|---|---|
| executor at 300,000 a second, ns | 2,188 to 2,277 | 1,700 to 1,833 |
| p50 over 14 s, ms | 9.7 to 10.5 | 7.8 to 8.7 |
| p99 | 26.6 to 30.7 | 22.0 to 25.6 |
| missed | 4.6 to 8.1% | 1.8 to 3.0% |
| cores | 13.8 to 14.4 | 12.5 to 12.9 |
| peak, thousands | 461 to 476 | 535 to 588 |

**Both targets are still missed.** In one run each, `norrland` and `sign-ins` did not change.

## Not built

**A queue in place of each tree.** By the profile, trees are about 8%. A list would still touch cold neighbours, real holds are not settled in order, and a million could no longer lapse in one step.
A hold and its settling thus cost about what they did. No single part of them is over a quarter.

## Wrong guesses

- That an even pace of deletions would spare their moves. 29% still moved a record, since a list had all its ids before its tombstones.
- That the replay had an endless loop. It ended at every scale from 0.002 to 1. But nothing in it refuses a command, and far beyond its bound the sweeper makes lap after lap:
  `requests` took 46 µs a command, and `metered` with a tiny bound was still at it after 30 s. That is the only cause that we could find. A replay now stops when its store is full.
