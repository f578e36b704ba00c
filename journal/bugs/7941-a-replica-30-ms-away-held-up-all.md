# 7941. A replica 30 ms away held up all

**Found by** sixty random runs of the simulator, each with a minority of faults under load. Only the runs with a slow link made many requests late, often all of them, and the build before the new credit did the same. The first suspects were the credit and the understudy. Both were wrong: the link's 30 ms had been chosen by chance, and no other delay showed anything.

| one replica of five is this far away, and another is down | 18 to 29 ms | 30 ms | 31 to 150 ms |
|---|---|---|---|
| others' requests that took over 20 ms | none | 84 to 100% | none |
| after the mend, measured up to 31 ms | none | none | none |

**The cause.** Voters and the coordinator used one tolerance. A batch that was just inside it got clean votes, and was just outside when those reached the coordinator. It might have been answered, so the coordinator asked its proposer, and placed nothing behind it for that round trip of 60 ms. An edge's single probe was enough. The band is as wide as a vote takes to arrive and be used, so jitter and load widen it.

**The mend.** Voters stop calling a batch clean 10 ms sooner. An unclean vote is always safe, so the model and the formats are unchanged. A batch that is 20 to 30 ms old keeps its stamp and takes the classic path. To give the coordinator 10 ms more instead would have weakened the promise about how early a key can end.

Nine of those runs were repeated after the mend, and none had a whole percent of late requests. The test is `TestAReplicaAtAnyDistanceSlowsNobody`.

One planted bug about undecided commands relied on random seeds alone. They still find it, and it now has a test too, `TestAmongThreeAnUndecidedCommandCutsItsProposersLog`.
