# Two slow replicas held back the majority

**Found by** two independent checks, of the core and of catch-up at the limits. It was new in 0.4.

**How it showed.** With the links of two replicas of five narrowed, 18 to 35% of a light load was refused, and none if the two were dead. Two that returned after 20 s over a link that was wide enough had 10 to 15% fail, for as long as they had any backlog.

**The cause.** Once the fourth replica lost ground for half a second, proposers took only half of what it applied. That had no floor, and did not ask whether the other three were overloaded. A replica counted as catching up only if it was over 32,768 extensions behind.

**The mend.** The rule is deleted. [9500](../9500-a-majority-waits-for-nobody.md) has the options.

**The cost.** After a long overload, five voters that lose one can again stop for seconds (K5).

**Test.** `sim.TestTwoSlowReplicasHoldBackNobody`, for which the simulator's links can now be narrow. With the rule, 0.9 s of four seconds' traffic was late. A planted bug in `progress.patch` puts such a rule back.
Our first try slowed the two executors instead, and passed with the rule too, presumably since their queues hide four seconds of lag.
