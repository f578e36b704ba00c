# 2020. The main job after the second rebuild

Since [1800](1800-the-main-job-after-the-first-rebuild.md), the executor got leaner ([1830](1830-a-leaner-executor.md)), loops keep their clients ([1811](1811-hand-offs-and-pacing.md)), sessions' numbers became bits ([1812](1812-numbers-as-bits.md)),
and edges ask for memory ahead ([1871](1871-asking-for-memory-ahead.md)). The extra cores of that entry are won back, and `metered` misses about half as often.
**No target is met in full, and there is a new stall.**

## Beside version 0.1

Five replicas and four edges on 32 AMD cores, a quarter of the keys, 81f52bb8 and c710c512 in turn, three times, each with its own generator.
Each run was 10 s at 300,000 commands a second, and then 6 s of the peak. The host took 0.5% of the cores' time in the very first, and at most 0.1% in the rest.
No answer was wrong, and none failed. The middle column has the calm runs of 1800, which were made the same way on another machine of the kind.

| | 0.1 | 1800 | now |
|---|---|---|---|
| `norrland`: p99, ms | 29.7, 21.5, 20.0 | 11.3 to 11.5 | 11.3, 11.5, 11.8 |
| miss share, % | 9.7, 1.5, 0.99 | 0.007 to 0.04 | 0.019, 0.013, 0.026 |
| cores at that rate | 10.6, 9.8, 9.3 | 12.0 to 12.4 | 10.3, 10.2, 10.3 |
| peak, thousands | 643, 672, 705 | 926 to 957 | 1,062, 1,077, 1,058 |
| cores at the peak | 11.9, 11.2, 10.9 | | 13.8, 13.6, 13.6 |
| `metered`: p99, ms | 156, 80, 63 | 30 to 31 | 26, 25, 27 |
| miss share, % | 83, 66, 55 | 5.6 to 6.1 | 3.1, 2.6, 4.0 |
| cores at that rate | 14.0, 13.2, 13.0 | 16.4 to 16.7 | 13.2, 13.0, 13.5 |
| peak, thousands | 337, 368, 356 | 479 to 485 | 500, 515, 497 |
| cores at the peak | 12.2, 12.0, 12.0 | | 13.9, 13.8, 13.9 |

## A new stall

[1830](1830-a-leaner-executor.md#the-whole) saw the p99 of `sign-ins` go from 20 ms to 74. In three runs of 20 s it was 21, 18 and 20, with 1.8, 0.68 and 1.7% missed, on 12 cores.
But **four of seven runs had one stall, always in the fifth second.** That second's p99 was 84 to 123 ms, and the others' 13 to 27. In a short run that decides the whole p99.

In the two whose logs we read, no answer came for 60 and 79 ms, at 4.4 and 4.5 s. The host took nothing, the coordinator stayed, and no process logged a line. The hot keys move at 5 s, which is later.

`combined` seems to have it too. Its longest wait was 154 to 192 ms in four runs of four, where 059e131f had 49 to 97, and its p99 doubled although its median fell.
One calm run of `flat` had a wait of 125 ms, and `make p99` one of 104.

**We have not found the cause.** A fixed moment suggests work that falls due by the amount written, in all replicas at once. The first cut after the load is such work, and 1830 changed how changes are kept.
That is only a guess, and the generator is not ruled out. [experiments/waits](../experiments/waits) on `sign-ins`, with a quarter of the keys for 8 s, should tell.

## The targets

The first three rows are from the calm runs of 1c8a5958 in [the benchmarks](../docs/benchmarks/runs.txt), with all the keys. Their peaks lasted 10 s, and not the minute that the target names. The others are mostly single runs, from the entries named.

| | target | now | | what limits it |
|---|---|---|---|---|
| miss share at 300,000 a second | 0.01% | `norrland` 0.01 to 0.087%; `metered` 1.8 to 4.3% | missed | For `metered`, the executor's queue, in which each pause takes four times its length to drain ([1810](1810-where-a-slow-request-waits.md)). Also the stall above. |
| p99 over the skeleton's: `norrland`; `metered` | 1.5x; 2x | 3.2 to 3.5x; 6.8 to 8.3x | missed | Some fifteen hand-offs. Pacing and spinning gained nothing; lingering gained 13% on a calm host and lost on a busy one (1811). |
| peak, thousands: `metered`; `norrland` | 1,200; 2,500 | 492 to 521; 980 to 1,077 | missed | The executor takes 1.7 and 0.69 µs, of the 0.83 and 0.4 that it may; the loop 0.56 on `norrland`. More threads lost ([1831](1831-more-threads-for-the-executor.md)). |
| lone requests on 16,000; 40,000 connections | 0.1% | 1.4%; 0.6 to 1.5% | missed | Threads wait for cores, beside the generators ([1870](1870-a-crowd-on-one-machine.md)). It was 22% in 1800, and much of the gain is the generator's. |
| an edge's time for a lone request | 15 µs | 31 to 34 | missed | The kernel alone takes about 15 over loopback (1870). |
| faults at 70% of the peak | 0.1% | 61 to 89% for `metered`, at 83% | missed | The calm miss share. No design was built, and no rolling restart was timed (1811). |
| p99 in a checkpoint; a catch-up | 1.2x | 1.10x; 1.24x in `make p99` | met for checkpoints only | Not traced. Backups and a full store were not timed. |
| the same on a slow disk | 2x | 1.2x at 125 MiB a second; 2.5x at 25 | only simulated | The disk's spare speed ([1813](1813-steps-that-follow-the-log.md)). |
| existing keys in a store full of ids | 2x | 0.6x and 1.3x | met at 100,000 a second | A predecessor that gets `OOM` still breaks its chain. There is no calm run at 300,000 ([1851](1851-full-stores-deleted-holds-and-scripts-with-holds.md)). |
| deleting 3 million holds | unnoticed | 0.12% missed became 0.84% | missed | The sweeper's steps share the executor (1851). |
| a restart of all five | 3 s | `norrland` 2.7; `metered` 3.4 | missed | Loading takes 1.5 to 2.3 s, and the replay 0.75. These are to the first answer, after a short load ([1814](1814-a-restart-timed-again.md)); after a long one, over 4 s. |
| storms that end within 2 s | 20 of 20 | both that were tried over HTTP lasted | missed | Accepting and closing. Refusing dials ended three of four, but let one user shut out the rest ([1874](1874-refusing-dials.md)). |
| a tenant beside pipelines; large commands | 0.1% more | 1.6 to 2.0%; 19% | missed | A loader's first second; the time of one large command ([1873](1873-loaders-make-way.md)). |
| the long run on separate machines | 0.1%, or twice the skeleton's 8.4% | 100% in the worst 10 s | missed | Three voters that fed a fourth did not keep up. It was not profiled, nor run on this build ([1974](1974-the-new-log-on-separate-machines.md)). |

In that run of `make p99`, the host took nothing, all 14,000,100 counters were exact, and the worst 10 s missed 0.102%.

## A busy host

In one run for the benchmarks, the host took 6.4% of the cores' time, taken over all its workloads. `norrland` then had a p99 of 303 ms, missed 88%, and 3,878 of its requests failed. `metered` had 53 ms and 23%. No answer was wrong.
That run is in the data file, but not in the tables: `make main-job` compares with the worst recorded run, and would then have passed a p99 of 80 times the skeleton's. One more run was made in its place.

## Next

1. The stall, since it alone can cost 1% of ten seconds.
2. The gain that `metered` did not get. Its rows in 1830 add up to a quarter, and its peak with a quarter of the keys rose by 5%.
3. The catch-up with three voters on separate machines, with profiles.
