# 2070. The executor in a real replica

**Problem.** A command of `metered` takes the executor 1.7 to 1.8 µs in a replica, and 0.8 to 0.95 in [the replay](2030-what-each-kind-of-command-costs.md). It may take 0.83.
This entry only measures. **Nothing was made faster, and the targets are still missed.**

The runs are of 1f4c5730 with [thread.patch](../experiments/long-tasks/thread.patch), on five replicas and four edges, with 32 AMD cores and a quarter of the keys. No answer was wrong.
The patch keeps the executor on one thread, so that its clock can be read. The product does not, so it may move between cores more often.

## The sweeper is a large part of the difference

This is one profile of 5 s of one replica, at 300,000 commands a second, soon after the load. The host took 4% over that run.

| | ms | share |
|---|---|---|
| the executor | 3,670 | |
| running commands, with their sessions | 1,540 | 42% |
| **the sweeper's pages** | **1,150** | **31%** |
| of those, owed for growth; on the timer | 880; 270 | |
| decoding and hashing | 340 | 9% |
| fetching records | 280 | 8% |

The replay warms up for 50 s, until ids and holds end as fast as they come, and then nothing grows. Ids live for 40 s, so a short run of a cluster grows throughout, and growth drives the sweeper.
So the two have measured different things. We did not run a cluster for long enough to see that share fall. The rest of the difference is unexplained.

## What gained nothing

Each switch was thrown at random five times a second, in that run of 36 s. Its p99 was 37 ms, and its worst 10 s missed 26%.

| | ns a command, on three replicas | p50, p99 and cores, in percent |
|---|---|---|
| none; the standard error | 2,195, 1,963, 1,967 | 5, 5, 1 |
| the executor is pinned to a core | 3,352, 1,996, 1,957 | -4, -7, 0 |
| it spins between jobs | 2,266, 1,955, 1,974 | -1, +2, +9 |
| both | 3,295, 1,854, 1,786 | |
| a job ends after the replica's own batch | | +1, +3, +1 |

Our guess was caches gone cold by sleeping or moving. But only 1 to 2% of jobs ended on another core than the last, and a job had 114 to 171 commands.
At the peak, of 501,000 a second, a command took 1,465 ns, and 1,418 when pinned.

## The stall

Three runs of 8 s each, while the host took 0.1 to 1.4%. None failed.

| | p99, ms | longest wait | missed, % |
|---|---|---|---|
| `sign-ins` | 18, 22, 19 | 37, 47, 38 | 0.50, 1.4, 0.83 |
| `combined` | 19, **176**, 17 | 37, **385**, 44 | 0.59, **14**, 0.36 |

[The stall](2020-the-main-job-after-the-second-rebuild.md#a-new-stall) had come in four of seven, and in four of four. One run of `combined` still had one, and a longer one, while the host took 0.2%.
We do not know whether its cause is the same. So it stays among the known issues.

## Whole calls

100,000 calls a second leave the executor 5 µs for each of their two commands. In one run of 9 s, `calls` was overloaded: its rate was 83,000 commands a second, and 1,053,822 failed.
The executor took 14.6 µs for what it counts as a command, but 28% of its time was in commands that wrap several.

Of its 4,790 ms, trees of deadlines took 1,110 and going down them early 410, the hold's own record 690, storing the keys 450, and decoding and hashing 330. Of the record's part, 350 was the feed's list of open holds.
No design was built. `one-customer`, and deleting a key with 3 million holds, were not timed again.

## Next

1. Time a cluster after a minute of traffic, and see whether growth by ids and holds, whose ends are listed, needs to drive laps at all.
2. Trace `combined` until it stalls.
3. For calls, the trees and the feed's list, which are about two fifths of the time.
