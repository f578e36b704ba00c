# 8100. Accounts, instruction by instruction

**Problem.** At 300,000 commands a second `accounts` missed 8.7%, and it peaked at 359,000, because [the executor was full](7820-where-the-time-goes-with-accounts.md).
A command took 2.05 µs in a replay. `metered`, which meets its target, takes 0.58 of that.
**A command now takes 0.83 of what it did, so that aim is missed.** No single part is large, and the roofline below says that this layout of records cannot reach it on one thread.

## The method

Two or more builds [replayed one recording](../experiments/hot-path/paired-replay.patch) at once on one core of a Zen 3 machine, each on its thread's clock, and gave the same replies.
The recording has a quarter of the keys, 44 s of warm-up and 1.65 million timed commands. A build's time varies twofold with the host, but a ratio by only about 1%.
Builds that share a core evict each other's caches, so the method may flatter a prefetch. Each figure is the new time over the old, from one such run.

## What was kept

Each row is against the row before it.

| | `accounts` | `metered` |
|---|---|---|
| A command's records, busy places and stretch of the sweep map are asked for while the one before it runs. Names of one level are hashed together. | 0.93 | 0.99 |
| A way through the index fits in registers, a row is chosen without a division, and a record is opened through a pointer. | 0.98 | 0.98 |
| Words are packed with SSE2, and without branches. | 0.99 | |
| A busy record's name is told apart by its ends, and not by XXH3. | 0.98 | |
| A command finds its day once. Only the sums that can be the first to pass 10^18 are checked. | 0.99 | |
| An outcome is not copied on its way into a session, and asking for one value takes one call. | 0.98 | 1.00 |
| The compiler's profile has accounts, and today's names. | 0.95 | 0.97 |
| **All, timed together, each side with its own profile** | **0.83** | **0.97** |

`calls` takes 0.96 of what it did. The first row alone, without its hashing, gave 0.95 to 0.96: the profile had shown waits in the first load from a record that a group had fetched long before.

With all the keys, and without the compiler's profile, the whole change gave 0.87.

## In a cluster

These are five replicas and four edges on 32 cores, three runs of each in turn, of 40 s and then 8 s at the peak. 209a88bc still has the compiler's old profile. No answer was wrong.

| | 5a3419e0 | 209a88bc |
|---|---|---|
| missed at 300,000 a second, % | 18.6, 19.0, 24.8 | 5.4, 10.8, 5.2 |
| its p99, ms | 82, 102, 119 | 34, 42, 30 |
| commands that failed, thousands | 218, 244, 244 | 30, 21, 0 |
| peak, thousands a second | 309, 305, 300 | 342, 375, 365 |
| the host withheld, % | 1.2, 0.9, 2.5 | 1.7, 0.4, 0.4 |

**The slow spells come every six seconds, and the workload makes them.** We first blamed checkpoints. But an end takes the place of a new request, and the load begins at its full rate.
So it sends only `TH.BEGIN` for three seconds, then only `TH.END` for three, and so on. A replay with all the keys and no checkpoints has the same beat.
There a second of `TH.BEGIN` takes 1.25 to 1.4 times as long as one of `TH.END`, since it adds records. From the 36th second it takes up to 1.6 times, since it also removes old receipts and sweeps.
That is when all three new runs had a long spell. Traffic that mixes the two should miss less at this rate. We did not time that, and left the workload as it is.

## What lost

| | new time over old | |
|---|---|---|
| [A second thread reads each command and hashes its names](../experiments/hot-path/read-ahead.patch) | 0.78 to 0.88, in five runs | see below |
| 32,768 busy places, for 4,096 | 0.98 | It lists 112 bytes a command, for 181. But taking the changes would stop the executor eight times as long. |
| Groups of 12 or of 64 commands | 1.01, 1.00 | |
| Asking two commands ahead; asking for a new id's row again | 1.01; 1.01, and 1.02 with all the keys | |
| Asking for each address once, and not twice | 1.00 | |
| Not asking for the first line of every record together | 1.03 | |
| [No calls in the loop that fetches records; a shorter seal; fewer calls on the way to a record](../experiments/hot-path/fewer-calls.patch) | 1.01; 0.98; 0.99 to 1.00 | The seal was wrong for a key that has no name. |
| Judging only the meters that a command names; finding slashes with `IndexByte` | 1.01; 1.01 | |

The second thread saves the executor about 0.22 µs, and itself takes 0.34. The loop has no such room, so it would be one more thread to wake for each job.
On our machines [busy cores slow each other](7000-following-the-executor.md), which would take back part of the gain. It was not timed in a cluster, so it is not in the product. It is the next thing to try.

**Our wrong guess was that calls cost the time.** The compiler's profile inlines most of them, and saved only 3% of the instructions. Shortening Go's code by hand gained as little.

## The roofline

Callgrind counted these for a command, without the compiler's profile.

| | before | after |
|---|---|---|
| the rules, on three levels | 2,460 | 2,360 |
| hashing four names, and fetching their records | 2,530 | 2,350 |
| finding, checking and sealing them | 2,450 | 2,260 |
| adding a call, and removing a receipt | 1,610 | 1,570 |
| reading the command | 1,380 | 1,380 |
| listing changes | 1,310 | 1,030 |
| sessions, and the loop | 890 | 860 |
| copying bytes | 640 | 640 |
| all | 13,370 | 12,560 |

That is about 2.5 in a cycle, on a core that is shared. With no check of a record the time is 0.94 of today's, and with no listing 0.84.
So to give up both checks and checkpoints would reach only 0.65 of the time that we began with. A level costs about 1,900 instructions, of which its rules are under a third.

Two designs were only reckoned. Changing a level where it lies would save the copy back, about 2%, since a refusal needs the old bytes.
A cache of decoded busy levels would save 8%, since each use would still need its check.
The aim of 800,000 a second needs fewer records for a command, or several groups.

## The record's check has its bit back

[Accounts took a bit](7100-accounts-in-the-machine.md) from the check in each record's header, and promise P103 was halved. The mark of a wide record now lies among its lengths, where five bits were free.
So the check has 29 bits again, and no record grew but those with names of 992 to 1,023 bytes, by two bytes.
