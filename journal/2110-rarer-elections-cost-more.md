# 2110. Rarer elections cost more than they save

**Problem.** [On separate machines](1974-the-new-log-on-separate-machines.md) the coordinator changed 19 times in 18 minutes, for one kill. We guessed that giving it up after 8 ms of silence is too eager, and causes late answers. **It causes the elections, but saves late answers. The rule stays.**

**Method.** Five simulated replicas have production's timeouts, a round trip of 2 to 3 ms and syncs of up to 2 ms. Each process stalls at random, for 1 to 60 ms with a heavy tail: about 1%, 3% or 8% of its time.
They take up to 15,000 colliding writes in 30 s. Then the coordinator is frozen 15 times, and we time how long it takes until another has won. Each cell has the three levels of stalls, one run each, with the same stalls for every design. The code is [suspicion.patch](../experiments/failover/suspicion.patch).

| design | elections with no fault | writes over 20 ms | mean failover, ms |
|---|---|---|---|
| **as it is:** 8 ms, or 1.5 times a recent harmless silence | 3, 7, 8 | 3, 26, 105 | 19, 30, 29 |
| silences are remembered sixteen times as long | 2, 2, 2 | 11, 53, 115 | 47, 72, 83 |
| at least 8 ms and two round trips | 1, 6, 10 | 5, 37, 116 | 22, 31, 32 |
| at least 32 ms | 0, 2, 3 | 5, 48, 111 | 40, 43, 44 |
| lower ids get a head start of 8 ms, and not 50 | as it is | as it is | as it is |

So stalls alone explain more elections than those machines had. Every design that made them rarer made more writes late, and slowed a real failover: an election ends a stall that would otherwise be waited out.
With no stalls there was none, also with syncs of up to 20 ms. [Entry 89](89-two-cores-backups-and-elections.md#needless-elections) had found that two a second cost nothing that it could measure.

**Not tried.** The simulator's replicas have processor time to spare, so this says nothing of the overloads in that run. A candidate that fails in mid-election still keeps the next waiting for 100 to 200 ms.
