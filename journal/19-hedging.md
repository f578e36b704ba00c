# Leave a slow replica early, and copy its commands late

**Problem.** A frozen replica sends no reset, and holds a fifth of the traffic. Its commands must move within milliseconds. But a copy of a write conflicts with the original, and when every replica is slow, copies only add load.

**What is judged.** Replicas, not commands. Once a replica has answered a later pack, an earlier command still there is waiting for the coordinator, and would wait anywhere; it is left alone for 200 ms and does not count toward the in-flight limit. With that rule removed, the fake cluster's election test fails.

**Measured** with `experiments/failover`: five real replicas and an edge, 15,000 commands/s for 8 s (and 1 s of warm-up), one follower frozen for 4 s. The 32-core machine was shared, at a load of 33 to 51, and the generator's own p99 lateness was 2 to 15 ms. So the three variants ran side by side, three times. Each cell lists the three runs.

| | copies, no fault | p99 in ms, no fault | copies, frozen | p99 in ms, frozen | missed 20 ms, frozen |
|---|---|---|---|---|---|
| next to no hedging (500 ms) | 0, 0, 0 | 70, 84, 26 | 1,754, 1,446, 1,406 | 426, 377, 393 | 19.2%, 6.5%, 6.4% |
| one delay, of 4 ms or more | 14,543, 13,537, 1,979 | 55, 47, 17 | 17,334, 13,391, 3,568 | 46, 20, 17 | 5.7%, 1.0%, 0.8% |
| **leave at 3.2 ms, copy at 8 ms, or more** | 4,395, 1,218, 41 | 54, 46, 17 | 91, 41, 131 | 55, 22, 12 | 11.4%, 1.2%, 0.1% |

**Choice.** Two delays. The tails are alike within this noise (the single delay missed less in five of the six pairs), for between a third and a three-hundredth of the copies. The single delay often spent its whole budget, a tenth of all commands, with nothing wrong. It is kept as `experiments/failover/one-delay.patch`.

**Wrong guesses.**

- That raising the single delay to 8 ms would do. It still made 1,050 to 11,058 copies a run, because a strike copied everything at that replica, however young.
- That a replica which is silent while another speaks is dead. After a stall of all five, the first to be heard was sent the backlog of the rest: 2,430 copies in the fake cluster. The wait now starts when another is first heard.

**Faults,** one run each of 50,000 commands/s for 10 s (rolling restart: 15 s), at a machine load of 29 to 53. No request failed, and every counter was exact.

| fault | longest wait, ms | missed 20 ms | generator's p99 lateness, ms |
|---|---|---|---|
| none | 61 | 4.4% | 6.3 |
| follower killed | 78 | 4.0% | 4.9 |
| follower frozen | 70 | 1.2% | 3.8 |
| coordinator killed | 113 | 3.8% | 5.0 |
| coordinator frozen | 115 | 17.7% | 7.4 |
| rolling restart | 121 | 26.8% | 10.8 |

The miss shares follow the machine's noise and not the fault, so these runs cannot show the targets of 1% and 0.1%. An earlier run with the single delay waited 303 ms at most for a killed coordinator.

At 300,000 commands/s through one edge of four threads (400 connections, written every 500 µs), with a follower frozen, nothing failed, the longest wait was 92 ms and 8.0% missed, at a machine load of 44. A run with no fault at a load of 80 failed 18% of its requests. With 15,000 connections at 50,000 commands/s and a load of 69, nothing failed, and p99 was 156 ms.
