# 7000. Following the executor into a real replica

**Problem.** At every peak the executor is full ([6802](6802-where-the-time-goes-after-the-rebuild.md)). `calls` at 200,000 a second needs about 3.3 µs for a command, and takes 7.
[Entry 6001](6001-where-the-executors-instructions-go.md) left three ideas for a large gain: records changed as bytes, decoded cells kept between commands, and more threads. This entry counts what each can give, and times one.
**None comes near a factor of two.** Only a hash for older processors was kept.

## A replica is slower than a replay

These are three replicas of 9d8fd76d on a 32-core Zen 3 machine, for 10 s with all the keys, and then the replay alone on the same machine. The host withheld 5%.

| | `calls`, at its peak | `requests`, at its peak | `metered`, at 300,000 a second |
|---|---|---|---|
| ns for a command: in a replica; alone | 7,700; 5,650 | 5,050; 4,170 | 1,930; 1,030 |
| of the replica's: hashing names and fetching records | 12% | 13% | 17% |
| fetching, entering and leaving trees | 17% | 11% | 10% |
| saving keys | 11% | 10% | 11% |
| storing ids and holds, and listing their ends | 18% | 19% | 10% |
| the sweeper, while ids still grow | 2% | 16% | 4% |

Even SipHash, which waits for nothing, is slower in the replica. So much of that gap is the machine: busy virtual cores share real ones. [experiments/siblings](../experiments/siblings) measured that once, while the host withheld a fifth of the time:

| busy cores | 1 | 4 | 8 | 12 | 16 | 24 | 32 |
|---|---|---|---|---|---|---|---|
| hashes in a microsecond, on the median one | 38 | 35 | 29 | 24 | 20 | 14 | 12 |

No two cores were a fixed pair, so no placing of threads can avoid it. And all 32 did only a fifth more than 16. On such a machine, a second executor would mostly slow the first.

## The roofline, in instructions

Cachegrind counts 32,000 instructions for a command of `calls`, and 10,700 for one of `metered` with its share of the loading. A core that has nothing else to do runs about 2.5 in a cycle, and a store small enough for the caches is only 12% quicker.

| `calls`, added up by function | |
|---|---|
| the table: finding, checking, sealing, placing, and copying bytes | 8,700 |
| SipHash | 3,400 |
| trees of holds | 3,000 |
| decoding | 2,300 |
| entries for the checkpoint | 2,000 |
| sessions, lists of ends, the sweeper | 1,500 |
| **what the commands mean, with their cells** | **11,000** |

A path on bytes would replace only the last row. If it took a third of that, it would save 23% of the instructions, and state every meaning twice. The prototype is quick because it also lacks most of the other rows. So we did not build it.

## What was timed

Two builds replayed the same recorded commands at once on one core, each on its thread's clock, and gave the same replies. Two copies of one build differ by up to 2% that way. Each figure is the new time over the old, from one such pair.

| | `calls` | `plans` | `requests` | `metered` | `norrland` | |
|---|---|---|---|---|---|---|
| four names hashed at once, with AVX2 | 0.97 | | 0.94 | 0.96 | 0.95 | **kept** |
| [cells that stay decoded for a job, and are saved once](../experiments/hot-path/resident-cells.patch) | 0.99 | 0.96 | 1.06 | 1.01 | 1.00 | |
| [a record's check by two CRC instructions in turn](../experiments/hot-path/two-crcs.patch) | 0.99 | | 0.98 | 1.00 | 0.99 | |
| asking for a whole block of ends before searching it | 1.00 | | 0.99 | | | |
| the build's profile | 0.96 | | | 0.97 | | as before |
| the replay's own profile, more inlining, no bounds checks, and newer instructions | 0.94 | | | 0.95 | | against no profile |

**The wrong guess was the cells.** In a job of 240 commands, 52% of the keys of `calls` have come before, 50% of `requests`, 28% of `metered` and 10% of `norrland`. Those need no hash, search, check, decoding, seal or entry, so we expected 16%.
With few keys the instructions did fall by 16%. The time did not: a job's cells and keys take about 200 KB, where a group's fit in the nearest cache, and every record is visited again at the end. The patch is only good enough to measure, since other readers of the table would see old values.

## Accounts

A command on [accounts](7100-accounts-in-the-machine.md) takes 13,800 instructions, about 2,200 for each of its four records. The same kind of pairs, twice each:

| | new time over old |
|---|---|
| groups of 12 commands, so that their records fit in the nearest cache | 1.00, 0.99 |
| 32,768 busy records, for 4,096 | 1.02, 1.03 |
| no change is listed, which is unsafe | 0.85, 0.80 |
| no record is checked, and no change in place is sealed or listed, which is unsafe too | 0.84, 0.78 |

So even to give up checkpoints would gain only a fifth.

## What stands in the way

- Each further step is worth 1 to 3%, and makes the code harder to read.
- Threads that share a table would have to take turns for ids, trees, sessions and the sweeper, which are about 45% of `calls`. We put three at 1.7 times one, and none helps `requests`, whose commands all share a key.
- So a whole request gets quicker by touching fewer records, as with accounts, or by having more executors that share nothing, as with groups.
