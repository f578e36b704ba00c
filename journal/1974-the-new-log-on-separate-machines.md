# 1974: The new log on separate machines

One machine leaves two questions open.

1. Does [the log with one sync](1681-one-sync-for-a-group.md) lose anything when five real kernels drop their unsynced writes at once? On one machine, all replicas share one cache, and any one's sync can save the others' writes.
2. How far is `metered` from the skeleton when each replica has cores of its own, and does the brief's run hold there? On one machine, the replicas, the edges and the generator compete for cores.

## Power cuts

a3d6947d ran `scripts/power-cuts` on five virtual machines, under 15,000 commands a second of `everything`. All five lost their processes and their unsynced writes together 29 times, about five seconds apart.

`check` found the 1,654,164 recorded commands linearizable, with every acknowledged charge counted once. 29,431 had no outcome. The 32 checkpoints agreed, no replica found its log damaged,
and the longest time without an answer was 1.8 s, of which the machines were off for one.

The cuts were not aimed. They tear no page, and spare direct writes. The machines did not reboot either, so the replicas kept their markers.

## The brief's run

**It was missed.** a1ec3b90 ran `scripts/machines` once, on five 8-core virtual machines. Ten 6-core ones each had an edge and its generator: 40,000 connections, 300,000 commands a second and 20 million keys.
The links are tunnels that took a core of each replica, with a round trip of at least 2 ms. The hosts took 1 to 11% of the cores' time at the one moment when we looked.

| | p50, ms | p99 | miss share |
|---|---|---|---|
| the skeleton, 20 s | 9.2 | 30 | 8.4% |
| `norrland`, 20 s | 13.3 | 65 | 19% |
| `metered`, the only 10 s without a checkpoint | 13.3 | 27 | 6.1% |
| `metered`, all 18 minutes | 17.9 | 573 | 100% |
| of those, the catch-ups | 43 | 1,147 | |

A replica was down for 15 minutes, and the coordinator was killed two seconds into its fetch of 384 MB. That took 22 s, in which the three voters that were left, all donors too, did not keep up: the median was 300 to 500 ms.
Two shorter overloads came with four voters and no fault, and the coordinator changed 19 times for one kill. In all, 281,226 commands got `TRYAGAIN`.

No answer was wrong, 17 checkpoints agreed, and five million counters were within what the failed commands leave open. The peaks were 2,739 MiB of disk and 2,984 of memory.

At this rate a replica's loop was 62% busy and its executor 48%, with five voters. Our guess is that with three, each loop's larger share of the edges and its donating use up the rest. We did not profile that stretch,
nor record the hosts' share over time, so a busy host may explain some of it. `metered` also fills 92% of the default bounds, so it is nearly always in a checkpoint.
