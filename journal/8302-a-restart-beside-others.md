# 8302. What a restart costs the others

**Problem.** At 70% of the capacity, restarts in turn and two replicas down should make at most 10 ms of traffic late in ten seconds. In [7601](7601-where-a-fault-at-the-peak-is-felt.md) a start cost 5 to 134 ms, two kills 88 to 245, and the start of both 64 to 263.

## The rules cost nothing

The simulator had never stopped a replica in good order. `TestRestartsAtSeventyPercentMakeLittleLate` now drains, saves, stops and starts all five in turn, and kills and starts two.
No command is late, and the longest waits are 6 and 11 ms. In the edge's model a replica that stops makes none late either.
So we built no earlier warning for edges, and no other handover: a coordinator already resigns at once, and an edge leaves at the first refusal.

That needs the edge's probation. A replica says that it is ready once it has nearly all of the history, while its executor may still have up to 4 MiB to apply.
When the test's callers went back to it at that moment, they waited for up to a second, since its executors are 50 times slower than real ones. A real replica's own port may so answer up to about a quarter of a second late, just after a start.

## Real processes

`experiments/peak-faults/run.py` ran five replicas and four edges on one 32-core machine, with `metered` at 350,000 a second. A cell is the ms of traffic that were late in the second after each event.

Bursts of late requests began 92 and 103 ms after starts, while other replicas' loops were being preempted. **A new process first looked at the claimed cores ([6801](6801-a-core-for-each-thread.md)) after 200 ms.** Until then it loaded its keys on eight threads, on the very cores that the others' loops and executors could not leave. Now it looks at once.

| one run each | as it was; the host withheld 3.7% | it keeps off from its start; 1.4% |
|---|---|---|
| no fault | 23 | 133, as the host withheld time |
| the coordinator is stopped | 7 | 196, in the same spell |
| another is stopped | 0, 4 | 26, 0 |
| one starts again | 22, 14, 3 | **0, 1, 0** |
| two are killed | 4, 21 | 0, 2 |
| the next second, with both down | 1, 797 | 0, 0 |
| both start again | 152, 939 | **2, 5** |

Then b94603d7 and the change ran in turn, three times each, at 340,000 a second. The host withheld at most 0.7%.

| | as it was | it keeps off from its start |
|---|---|---|
| one is stopped, nine times | 0 to 5 | 0 to 3 |
| it starts again | 186, 3, 72; 10, 9, 0; 16, 13, 0 | **1, 0, 0; 0, 0, 0; 2, 0, 0** |
| two are killed, of which one coordinates | 4; 2; 1 | 1; 11; 0 |
| the next second, with both down | 3; 0; 0 | 0; 0; 0 |
| both start again | 215; 251; 139 | **0; 5; 0** |
| **missed in the worst ten seconds** | 4.95; 4.13; 2.75% | **0.25; 0.48; 0.09%** |

**The aim of 0.1% was met in one run of three.** The first had 17 ms of late traffic before any fault. In the second, two thirds of the late traffic came outside those seconds, and was not traced.
The gain is for replicas that share a machine. One that has its own took no other's cores before.

Two kills no longer cost 88 to 245 ms, so 7601's queue of blocks has done its work.

**A wrong guess:** that a load fills the common cores, so that all threads give their own cores back. The second column also had that rule switched off, but in the first it never applied.

## What is left

A bare majority hides no stall. In the last fault of the very first run, the three executors that were left had waits of 24 to 45 ms, and the cluster was overloaded for five seconds.
A replica that comes back at this load also needs 2 to 9 s, since its executor has little to spare ([8301](8301-where-a-rejoin-takes-its-time.md)). With two of them, the majority is bare for that long.
