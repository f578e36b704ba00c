# 6800. Where the time goes, before the rebuild

This is 61fe5025, the last commit before the lean engine and the packs, at the brief's size: five replicas, four edges, 20 million keys and 300,000 commands a second.
All nine processes and the generators share one 32-core AMD virtual machine, with one real disk. **Each column is one run, and the host was not calm.**
The figures come from [test/where](../test/where), by `WHERE=bin/where OUT=out WORKLOAD=metered SERIES=steady:metered:24 scripts/scenario series` and the like.

## The limit

| | the least that this machine needs | how that is counted | measured | over the limit |
|---|---|---|---|---|
| a request, ms | 1.1 | One sync of 0.4, half of the one before it, six hops of 0.04, and half of the generator's tick of 0.5. | 13.3 | 12x |
| the same, by a real program | 2.4; p99 3.2 | [The skeleton](../experiments/skeleton) sends, syncs and answers, and does nothing else. It ran on the same kind of machine, when that was calm. | 13.3; p99 41 | 5.5x; 13x |
| peak of `metered` | 2,500,000 | One executor, at the 400 ns that a prototype took with all its keys in the cache. | 527,000 | 4.7x |
| peak of `calls` | 830,000 | The same, at 1,200 ns. | 65,000 to 95,000 | 9x or more |
| peak of `norrland` | 4,300,000 | A replica needs 230 ns only to receive, check and log a command's bytes. | 964,000 | 4.5x |

## A request, phase by phase

In ms: when half, 90% and 99% had passed the phase. Each phase includes those below it. A range is over the four edges or the five replicas.
Only the first row is exact. The others are read from histograms whose buckets end at 5, 10, 20 and 50 ms.

| | `metered`, 64 pipelines | `metered`, 40,000 connections | `metered`, at its peak | `norrland`, at its peak | `calls`, at its peak |
|---|---|---|---|---|---|
| the host withheld | 6% | 13% | 10% | 0.1% | 32% |
| answers a second | 300,000 | **176,000** | 527,000 | 964,000 | 65,000 |
| at the gateway | 13, 24, 41 | 688, 1,343, 1,868 | 29, 46, 78 | 16, 26, 38 | 188, 475, 1,311 |
| miss share | 27% | 100% | | | |
| in an edge | 10-11, 19, 45-46 | 370-850, over 1,000 | 31-32, 47-48, 65-92 | 14, 26-30, 48 | 145 and more |
| in a replica | 7.6-8.0, 15-16, 20-31 | 80-131, 212-246, 247-691 | 19-26, 44-45, 50-70 | 9.5-11, 18-19, 32-45 | 87-146, 207-233, 246-384 |
| to a peer and back: half, 99% | 1.0, 8.7 | 5-6, 59-99 | 2.2, 10-13 | 1.9, 11-15 | 3, 29-43 |
| a sync: half, 99% | 0.7, 3.5 | 1.7, 12-14 | 0.9, 5-7 | 0.5, 2-4 | 2.2, 16-18 |
| went by the fast path | 9% | | 8% | 18% | 1% |

## What the cores did

The mean for one replica, and one edge, in cores.

| | `metered`, 64 pipelines | 40,000 connections | at its peak | `norrland`, at its peak | `calls`, at its peak |
|---|---|---|---|---|---|
| **a replica ran for** | 2.11 | 1.10 | 2.67 | 2.05 | 1.76 |
| computing: the executor | 0.59 | 0.38 | **0.88** | 0.59 | **0.86** |
| the protocol | 0.40 | 0.18 | 0.49 | 0.46 | 0.18 |
| the request path | 0.16 | 0.07 | 0.20 | 0.23 | 0.06 |
| deltas and merges | 0.33 | 0.26 | 0.49 | 0.29 | 0.20 |
| sending and receiving | 0.21 | 0.06 | 0.20 | 0.14 | 0.15 |
| writing the log | 0.13 | 0.05 | 0.12 | 0.12 | 0.10 |
| going to sleep, and waking others | 0.20 | 0.07 | 0.22 | 0.13 | 0.17 |
| **its threads waited for a core** | **0.75** | **2.10** | 0.71 | 0.82 | 0.49 |
| its log waited for the disk, of the time | 57% | 33% | 59% | 42% | 55% |
| **an edge ran for** | 0.99 | 2.93 | 0.70 | 0.65 | 0.33 |
| computing | 0.42 | 1.32 | 0.47 | 0.46 | 0.18 |
| sending and receiving | 0.42 | 1.33 | 0.15 | 0.12 | 0.07 |
| its threads waited for a core | 0.17 | **3.88** | 0.15 | 0.20 | 0.18 |
| the machine was busy | 51% | 69% | 51% | 44% | 28% |

## Why the last are last

No machine is last. The five replicas' medians lie within 0.4 ms, and none had a fault or much more work. The slow requests are those that came at a bad moment:

- **At 300,000 a second they wait, and mostly for a core,** though half of the machine is idle. A message to a peer and back takes 1 ms, and 9 at the 99th percentile, where the hops need 0.08.
  [6801](6801-a-core-for-each-thread.md) has the cause. With that removed and nothing else changed, p99 fell from 26-31 ms to 11-12.
- **At the peak one thread is full:** the executor for `metered` and `calls`, and the loop for `norrland`. Those need less to do.
- **With 40,000 connections the machine is full.** A lone request costs an edge 40 µs, half of it in the kernel, and the edges and generators then take the replicas' cores.

So the order of work is: keep the busy threads apart; give the executor and the edge less to do for each command; then shorten the way, where a median is still over twice the skeleton's.
