# 6301. Replicas take turns at their cleanup

**Problem.** All replicas cut at the same barrier and keep the same schedule, so they wrote at the same moments. A command needs three or four disks of five, and found them all busy.

| option | |
|---|---|
| each cuts at a barrier of its own | Not built. A catch-up brings all chunks to one cut from several donors, and 0.3 expects that too. The cut itself is cheap. |
| each has a fifth of the time between two cuts, or two checkpoints | Not built. The last to merge would begin when its deltas had overrun their room. |
| **each has 20 ms in every 100, by the cluster's time** | Chosen. It needs no message and no format. |

A replica's schedule goes by a clock that runs five times as fast in its turn, and stands still otherwise. Work that does not fit runs on, and lateness is still judged by the real time. So the rules that keep the bounds are as they were.

## Measured

In the simulator, several replicas had a step under way in **50% of the time in which any had, and now 15%,** with a delta every 0.23 s. With one every 0.8 s it is 3%. The first step after a cut is still taken at once.

p99 in ms during an operator's checkpoint, on a disk for each replica, from `sim.checkpointSlowdown`:

| replicas, MiB a second | usual | before | with the clock alone | and nothing optional outside a turn |
|---|---|---|---|---|
| five, 125 | 1.0 | 1.16 | 1.04 | 1.05 |
| five, 50 | 1.3 | 1.81 | 1.94 | 1.40 |
| five, 25 | 1.8 | 3.93 | 3.94 | **2.09** |
| three, 25 | 1.7 | 4.03 | 4.11 | 3.09 |
| three, 8 | 4.1 | | | 20 |

**The clock alone gained nothing,** which we had not expected. The least pace of 16 MiB a second fills such a disk for two thirds of the time, so all five ran on past their turns, in ever larger steps.
That pace is only a courtesy, and so is the haste for a backup. Now only what the traffic has made due may leave its turn, or make a step larger.

## What is left

- Turns hold while cleanup needs under a fifth of a core and of a disk. On `metered` that is up to about 300,000 commands a second. Above that they overlap more and more.
- They hide a disk, and not a core: a command still needs the loop and the executor of the replica that proposed it.
- On a disk that all five share, they only spread the writes evenly.
- While commands come, a backup's merge has a fifth of the time. That is enough for its pace of 64 MiB a second, unless the disk is slow.
- **No real slow disk was timed.**
