# Reclaiming is part of applying

**Problem.** Only a timer swept: one short step in each turn of the loop. A replay has no turns, and a catch-up applies a minute's commands in a few seconds. An attack on real processes at e42c5fc found both. A cluster that was stopped cleanly did not start again on any replica, since keys that had ended counted against the bound. And a replica that returned after a minute of one-second windows held 5.5 million keys, of which 80,000 were alive, in 425 MiB of 256.

Admission does not help here. A proposer counts its own garbage, and cannot count that of whoever applies the command later.

## Options

| option | |
|---|---|
| Call the timer's step from the replay and the catch-up too | A step for each batch is too little for large batches, and the next caller forgets it. |
| Visit a fixed number of records for each new one | Right only for one fullness. Two visits suit a store that is half full, and break the bound in a full one (it is one of the planted bugs). Enough for a full one would cost every store what the last row below does. |
| Sweep everything when the bound is reached | A pause of up to a second, again and again in a store that is nearly full. |
| An index by deadline | Finds garbage at once at any fullness. But it needs at least 8 bytes more for each record that can end, and an update whenever a bucket's deadline moves, which is every `TH.TAKE`. Not built. |
| **Growth drives the sweeper, faster as the room runs out** | As an incremental garbage collector is paced. A command that adds nothing pays nothing. |

The sweeper goes once round the table while the store grows by a *lap's length*: the room that is left, but at most half of what is in use, and at least 1/64 of the limit. Whatever is there after a lap was alive during it or is new since it began. So garbage takes a machine at most 1/64 beyond its bounds. That is `Config.MaxFootprint`. It comes out of the room for buffers and deltas, so as many keys fit as before, and `TestThePartsFitInsideTheBounds` counts it. Sessions have a pace of their own, or every numbered command would drive the sweep of the keys.

Growth is charged only beyond the highest size that has been paid for. So holds that are opened and settled, and replies that are stored and acknowledged, drive nothing.

A start that seems too large sweeps everything before it refuses. Loading needed no change: its sieve already drops what had ended by the saved cut's clock.

## What it costs

`go test -bench . ./internal/quota` on one core of a busy 32-core machine, old and new in turn, three runs each. In nanoseconds a command, on a million keys:

| | before | after |
|---|---|---|
| `TH.ADD` | 105 to 108 | 104 to 108 |
| `TH.DEBIT` | 107 to 117 | 112 to 114 |
| `TH.TAKE` | 206 to 218 | 217 to 220 |
| settle and reserve | 603 to 613 | 603 to 606 |
| `TH.ALL` of three | 745 to 759 | 749 to 754 |

`BenchmarkChurn` makes a new key with every command, beside lasting records. Before, it cost 310 to 590 ns and reclaimed nothing, so two million commands took the fullness as far as 1.3. Now:

| lasting records fill | they are counters | they are holds, each on a key of its own | fullness at the end |
|---|---|---|---|
| 5% | 490 | 490 to 510 | 0.11 |
| 50% | 640 to 660 | 670 to 700 | 0.66 |
| 95% | 1,230 to 1,330 | 2,470 to 2,620 | 0.967 |
| 99% | 1,970 to 2,210 | 4,740 to 4,840 | 0.998 |

The last row is the price of having no index by deadline. It is even, in that each group of 32 commands pays for itself; but one command that makes 1,024 keys in such a store takes 2 to 5 ms. Holds at first cost twice that, since each waited for its key's cache misses in turn. They are now looked up 32 at a time.

## On real processes

Three replicas on four cores. The figures before are the attack's.

| | before | after |
|---|---|---|
| full of keys that then expire, refilled, stopped and started | no replica starts | all start |
| away for 6 million windows, with 256 MiB | 425 MiB, 5.5 million keys | 131 and 151 MiB, 212,000 and 306,000 keys, in two runs |
| away for 28 million windows, at the default bounds and 95% full | beyond the bound | 2,720 MiB of 4,096; fullness 0.967 |

## Tests

The simulator now holds every replica to `MaxFootprint` after every batch, in every run. In 2% of seeds it goes on to a cluster whose keys, holds, ids and sessions are born and end as fast as the store takes them, with a catch-up, faults and a restart of all. At e42c5fc that passes the bound, and with the check taken out, a replica fails to start.

Two planted bugs at first survived it. A sweeper that is blind to holds on *every* replica breaks no bound, because the proposers then refuse; so the trial now also requires that the room comes back. And a pace that is only somewhat too slow hides in the margin and the sessions' part, which are a quarter of so tiny a store. `quota.TestApplyingReclaimsAsFastAsCommandsAdd` catches that one, since it holds the records alone to the 1/64.

## What remains

- A command that brings an ended record back to life adds nothing, so it drives nothing. A client that did so just as the sweeper passed, for every record, could keep more than 1/64. It would have to know where another replica's sweeper is. See [entry 556](bugs/556-records-dodged-the-sweeper.md).
- The blocks that hold the deadlines of holds are freed only when empty, and which are empty differs between replicas. The footprint counts them, but nothing compacts them.
