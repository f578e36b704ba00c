# 2031. The executor's longest tasks

**Problem.** Every command waits for whatever the executor has in hand, so no task should take over about 0.3 ms. `sign-ins` often stalled for over 100 ms in its fifth second.

[The thread's own clock](../experiments/long-tasks) timed each task of a lone replica with a quarter of the keys, on four cores of a busy machine. Each figure is the longest in 10 s, in ms.

| task | before | after | after, in a cluster on a calm machine |
|---|---|---|---|
| **the job in which the feed grows,** on `sign-ins` | 47 | 1.5 at most | |
| a cut | 1.0, 2.4 | 0.2, 0.5 | 0.11 |
| a barrier on `metered` | 0.07 | 0.07 | 0.03 |
| a barrier on `sign-ins`, with its events | 0.36 | 0.54 | |
| a session's first command after a barrier | 0.23 | 0.33 | 0.10 |
| a page of the sweeper | 0.9, 31 to 62 a second | 0.7, 10 a second | 0.7 |
| a barrier at which 30,000 holds lapse\* | 3.9 | 1.9 | |
| the same, if their keys were deleted\* | 38 | 14 | |

\* Means of `BenchmarkBarrierAmidLapses`.

## The feed

Once half full, it takes 1/128 of the bound in one leap. That counted as growth, and the sweeper paid for it before the next command. In a store that is 92% full it would owe a tenth of a lap.

| option | |
|---|---|
| pay a page or two after each group | Not built. The same work would slow commands for about as long. |
| charge for what the feed uses | Not built. Each barrier could then owe 20 pages. |
| **charge nothing** | Chosen. The feed never becomes garbage, and `sweepIfOutrun` still keeps the bound. |

One run each way in the cluster met no stall, so that proves nothing more.

## The cut

It made an entry of each outcome that was not acknowledged, and the longer the queue, the more of those there are. It now copies their pages, and the delta's worker makes the entries.

## The sweeper's timer

While commands keep coming and no room is wanted, it rests eight times as long after a page that had nothing. It also leaves ended ids to the commands that replace them.
So a few expired keys stay longer in a busy store's count. A page is no shorter: it must read a segment of each of 128 chunks, so that clients learn nothing of chunks.

## What is left

- **A barrier's lapses are not bounded.** It reports 2,048 at most, but must look at every hold that has ended until it has so many, since replicas differ in which dropped ones they have swept. It now fetches them together.
- A job ends only between batches. In the cluster its p99 was 0.8 ms and its longest 2.6. We did not time how long a replica's own answers wait behind its peers' batches, nor the table's growth by itself.
