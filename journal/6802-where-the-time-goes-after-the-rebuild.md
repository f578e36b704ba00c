# 6802. Where the time goes, after the rebuild

This is 664347b9, on the kind of machine of [6800](6800-where-the-time-goes-before-the-rebuild.md), with all the keys. **The waits are much shorter. The peaks have hardly moved, since the executor has not.**
The three whole runs are in [runs.txt](../docs/benchmarks/runs.txt). The host withheld 0.2, 0.1 and 1.0% of them.

## Against 0.3, and the limit

0.3 ran in turn with them, for 6 to 10 s. Its first run is given last, since the host withheld 7 to 20% of it. The rebuilt code ran for 40 s at a steady rate, and its peak followed that, so it had more ids and holds.

| | 0.3 | rebuilt | the limit, from 6800 | the best run, over the limit |
|---|---|---|---|---|
| `metered` at 300,000 a second: missed | 3.0, 15; 40% | 0.018, 0.001, **3.1%** | | |
| its p50, ms | 9.5, 13; 18 | 4.7, 4.2, 6.1 | 1.1; the skeleton 2.4 | 3.8x; 1.8x |
| its p99 | 26, 38; 56 | 10.2, 7.4, 19.5 | the skeleton 3.2 | 2.3x |
| peak of `metered`, thousands | 591, 529; 518 | 616, 570, 520 | 2,500 | 4.1x |
| peak of `calls` | 92, 93; 77 | 142, 149, 138 | 830 | 5.6x |
| peak of `requests`, both on a fresh store for 8 s, on a calm host | 148, 153, 172 | 197, 185, 218 | | |
| peak of `norrland` | not run; 916 to 946 earlier | 1,262, 1,273, 1,241 | 4,300 | 3.4x |

[One Valkey 9.1](../experiments/valkey) does the job of `calls` in Lua at 43,000 and 52,000 commands a second with no disk and no replica, and at 36,000 when it syncs every command. Each is one run of 8 s; the first shared the noisy host.
So we have about three times its rate, where the aim is ten.

## A request, and the cores

These are single runs of `metered` with [test/where](../test/where). Times are in ms, for half, 90% and 99%. Cores are the mean for one replica or edge.

| | 64 pipelines | 40,000 connections | at its peak |
|---|---|---|---|
| the host withheld | 0.8% | 0.1% | 0.1% |
| answers a second | 300,000 | 292,000 | 647,000 |
| at the gateway | 5.1, 18, 45 | 24, 88, 213 | 24, 38, 60 |
| miss share | **16%** | **56%** | |
| in an edge | 4.1, 6.3-6.6, 15-16 | 12-34, 43-186, 91-439 | 24-27, 46-47, 72-87 |
| in a replica | 2.8-3.2, 4.6-4.9, 10-16 | 5.6-12, 16-44, 46-99 | 16-32, 39-49, 50-92 |
| to a peer and back: half, 99% | 0.4, 2.2-3.8 | 0.5-1.2, 11-18 | 0.6, 2.9-5.7 |
| a sync: half, 99% | 0.5, 1.6 | 0.7, 2.6-4.2 | 0.5, 1.9 |
| **a replica ran for** | 2.18 | 1.63 | 2.83 |
| computing: the executor | 0.58 | 0.60 | **0.97** |
| the protocol; the request path | 0.31; 0.15 | 0.20; 0.09 | 0.38; 0.18 |
| deltas and merges | 0.30 | 0.25 | 0.55 |
| sending and receiving | 0.36 | 0.18 | 0.28 |
| writing the log; sleeping and waking | 0.15; 0.19 | 0.12; 0.11 | 0.13; 0.22 |
| its threads waited for a core | 0.23 | **1.77** | 0.29 |
| its log waited for the disk, of the time | 70% | 55% | 53% |
| **an edge ran for** | 0.91 | 2.63 | 0.62 |
| computing; sending and receiving | 0.32; 0.47 | 0.73; **1.53** | 0.39; 0.15 |
| its threads waited for a core | 0.02 | **2.99** | 0.01 |
| the machine was busy | 60% | 83% | 56% |

The first column missed far more than the three whole runs. The edges saw a p99 of 16 ms while they were watched, so most of its misses lie outside that span, probably at the end, when nine profiles are collected. We did not trace them.
Another such run, of which the host withheld 15%, missed 11%, and its replicas waited for 0.69 of a core each. A host that withholds time makes the cores look full, so threads seem to get none of their own just when they need them.

## Why the last are last, and what stands in the way

- **At the peak the executor is full,** on every replica alike: 1.5 µs for a command of `metered`, and about 7 for `calls`. [6001](6001-where-the-executors-instructions-go.md) shows that it is bound by instructions, with no function above a few percent.
  The prototype's fixed records and its wheel were not built. So what is left is that rebuild, several executors, or commands that touch fewer records, as accounts do.
- **At 300,000 a second the executor costs 1.9 µs a command,** in small jobs, and so is 58% busy. Whatever slows it, such as the host, leaves little time to catch up. We take that for the cause of the run that missed 3.1%, but have no profile of it.
- **With 40,000 connections the machine is full.** An edge takes 35 µs for a lone request, 20 of them in the kernel. The three replicas that waited for two cores each were the slow ones, and the edges moved work off them.
  That needs fewer system calls, or [more machines](6803-the-rebuild-on-separate-machines.md).
- **Beyond the peak, what is not refused is late.** Offered 200,000 a second, `calls` refused about 40% and answered most of the rest after 20 ms. Those runs name no deadline.
