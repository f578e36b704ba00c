# 2080: The brief's run on separate machines, traced

[The first run](1974-the-new-log-on-separate-machines.md) was overloaded with three voters, and nothing was profiled. One machine cannot say why:
there the generators, edges and replicas share 32 cores, and a round trip takes no time. **Which thread, queue or link is full on separate machines, and when?**

Second question: does the edges' pace of 2 ms cost ten edges more than it saves, where packets are dear?

**The run was missed again, and nothing was mended.** Both runs below had five 8-core virtual machines for replicas, and ten 6-core ones with an edge and its generator each:
40,000 connections, 300,000 commands a second, and 20 million keys of `metered`. Their links are tunnels. Each run had other machines, and was made once.
"Stolen" is the share of a machine's time that its host withheld.

## A short run, with profiles

6e3775c04, with the executor's short cuts that end in 1f4c57307, ran for 150 s. A replica was down for 50 s, and the coordinator was killed in its catch-up. Up to 25% was stolen.

| | p50, ms | p99 | miss share |
|---|---|---|---|
| the skeleton, 10 s | 5.8 | 23 | 1.3% |
| `metered` | 12.5 | 31 | 18.7% |
| of that, 10 s without a checkpoint or a fault | 12.8 | 26 | |
| checkpoints | 12.5 | 28 | |
| catch-ups | 14.1 | 37 | |

No command failed, and the counters were exact. The overload did not come back, but this fetch was 144 MB in 3 s, against 384 MB in the first run.

- **No thread was full.** In the 20 s after the coordinator's kill, a voter's loop was 50% busy, and its executor 40%. A quarter of the loop's time went on writes to sockets.
- **The time goes on round trips.** One between replicas took 2 to 3 ms. A command spent about 5.3 ms in its replica, or 7 with four voters, and 4.3 more in the edge and on the way.
- There were four elections, for two kills of a coordinator. We did not record the reasons.
- The keys filled 92% of their room, and a checkpoint ran nine tenths of the time. Deltas and merges took a quarter of a core at low priority, and p99 was a tenth higher. So we left the default bounds.

## The full run

19cdc0997 ran for 18 minutes, with a replica down for 15. The hosts were crowded: in half of the seconds, some machine lost 40% of its time or more. A round trip between replicas averaged 4.5 ms.

**The coordinator was not killed.** `scripts/machines` has each replica ask once whether it coordinates, when the fetch begins. An election came 64 ms after that, and it seems that all answered no.
The script does not report a kill that it left out, so look for it in the marks.

| | p50, ms | p99 | miss share |
|---|---|---|---|
| the skeleton before, 30 s | 15.6 | 98 | 38% |
| the skeleton after, 30 s | 7.8 | 121 | 16% |
| `metered` | 20.5 | 287 | 98% |

325,460 commands failed, none with an unknown outcome, and there were 16 elections. No answer was wrong, 16 checkpoints agreed, and five million counters were within what the failed commands leave open.
The peaks were 2,803 MiB of disk and 2,985 of memory. Unmerged deltas reached 93% of their room, where 100% makes commands wait.

| most stolen from any machine, over the last 3 s | seconds | median second's p50, ms | its p99 | late | failed |
|---|---|---|---|---|---|
| under 20% | 201 | 18.9 | 36 | 40% | 0 |
| 20 to 40% | 368 | 19.7 | 50 | 52% | 0 |
| 40% or more | 521 | 20.0 | 188 | 54% | 325,460 |

So the failures go with the hosts. The misses do not need them: our median is about four round trips, which is too many where one takes over 4 ms.

The returning replica fetched 367 MB in 17 s, and voted 30 s after its start. The median second's p99 was 38 ms in the 40 s before that start, and 36 in the 40 s after it, with no failure.
Replicas also fell behind with no fault. With those stretches, the report counts 133 s of catch-up, at a p99 of 672 ms. A checkpoint ran for all but 3 s, so there is no baseline, and **the run does not show that the promise of 2x holds.**

## The edges' pace

Each edge sent a pack every 2 ms, its slowest pace. We guessed that a quicker one would save a millisecond or two. [A patch](../experiments/packets/edge-paces.patch) to 1f4c57307 switched among five settings
every two seconds, for 80 s on the crowded machines. These are the median seconds of 16.

| between packs | between the edge's rounds | p50, ms | p99 |
|---|---|---|---|
| 2 ms, as it is | 1 ms | 21.0 | 246 |
| 2 ms | 250 µs | 20.0 | 231 |
| 1 ms | 500 µs | 21.0 | 238 |
| 1 ms | 250 µs | 22.0 | 242 |
| 500 µs | 250 µs | 23.8 | 274 |

The guess was wrong there: more packs gain nothing, and then lose. Quicker rounds may save a millisecond, which one noisy run cannot settle. The pace stays.

## Power cuts

19cdc0997 ran `scripts/power-cuts` on the same machines, under 15,000 commands a second. All five lost their processes and their unsynced writes together, 16 times in two minutes.
The cuts were aimed, four each at a delta, a merge, a catch-up and an install, and all hit. `check` found the 1,316,773 recorded commands linearizable, with every acknowledged charge counted once.
11,346 had no outcome. The 47 checkpoints agreed, the bounds held, and the longest time without an answer was 3 s.
