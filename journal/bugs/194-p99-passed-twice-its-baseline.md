# 194. p99 passed twice its baseline

**This is traced, and half mended.** The store no longer multiplies a slow spell of its disks. But a disk that cleanup slows still doubles p99.

**How it showed.** At 300,000 commands a second, on one 32-core machine with one disk. Of three runs of `scripts/scenario promise`,
one gave 2.42 times the baseline during checkpoints and 3.68 during a catch-up, on a busy host. Of three runs of `scripts/cleanup`
with four cores for each replica, one gave 12.4 during merges, on a fairly calm host. Earlier misses are in
[124](../124-merges-on-two-cores.md) and [133](../133-the-mission-and-the-disk.md).

## The trace

[experiments/stalls](../../experiments/stalls) samples every replica's threads and system calls, the logs' writes, the disk and the host.
These ran in turn on a machine with nothing else to do, before any mend. Waits are in ms.

| a full store | p99 during merges | during a backup | a write to the log | cores that the host took |
|---|---|---|---|---|
| four cores a replica, one disk | **401** | 15.4 | 3.1, and 1.5 in the backup | 2.7, and 0.7 |
| the folders in memory | 9.0 | 8.1 | 0 | 0.5, and 0 |
| the build that saves nothing, one disk | 9.5 | | 0.8 | 0 |
| two cores a replica, 470,000 a second, one disk | 22.5 | **49** | 1.4, and up to 4.8 | 0 |

| `promise`, for 90 s | baseline | checkpoints | catch-ups, one with a failover |
|---|---|---|---|
| one disk | 17 | 21 | 23 |
| the folders in memory | 9 | 11 | 14 |

In the bad seconds no thread ran for over a third of the time, and none waited for a core for longer than in good ones. So it was not
the loop, the executor or the collector. The long calls were all syncs, of the log, the state and the folder together: the whole disk was slow.
The build that saves nothing showed no miss, so **none is put down to the host.** There are two causes.

1. **The disk slows down.** Merges double what five replicas write to it, from 170 to 350 MiB a second. After ten seconds or more of that, in some runs, a write to the log went from 1.2 ms to between 2 and 10.
2. **The store multiplied that.** In the worst second, writes to the log took 8 ms, and the longest sync 64. Yet the median wait was 209 ms, and p99 639. That was the credit, and is mended: see [530](530-the-credit-multiplied-a-slow-spell.md).

## Smaller pieces lost

In the simulator, a disk of 125 MiB a second takes p99 from 0.7 to 2.3 ms during a checkpoint, and steps of 64 KiB bring that down to 1.1.
On the real disk [they](../../experiments/stalls/small-pieces.patch) made it worse. These are all the runs, in turn, of merges on four cores a replica:

| p99 | | | | | |
|---|---|---|---|---|---|
| the pieces as they are | 13.6 | 12.0 | 13.3 | 11.8 | 11.8 |
| 64 KiB | **21.5** | **21.5** | **24.1** | 12.0 | **238** |

The last three pairs had the mended credit. Each of the four bad runs was sound for about twelve seconds, and then the disk slowed for good. Small pieces are 25,000
requests a second, in place of 21,000, so we suppose a limit on this virtual disk that allows bursts. With two cores a replica, the one pair went the other way:
102 during merges and 131 during a backup as they are, with the old credit, and 19.5 and 27 with small pieces. The pieces stay as they were.

**With the mends,** one run of `make p99` passed: p99 was 1.08 times the baseline's during checkpoints, and 1.19 during the catch-ups and the failover. That baseline's p99 was 19 ms, which is close to being refused.

**What is left.** A full store must merge as fast as it is written to, or pass its bound, so cleanup cannot wait for a disk that stays slow.
Writing less would take another design. We did not try pieces that follow the disk's measured speed, nor a disk for each replica.

**The test.** `sim.TestP99StaysWithinTwiceTheUsualDuringACheckpoint`, whose half with the slow disk is expected to fail.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
