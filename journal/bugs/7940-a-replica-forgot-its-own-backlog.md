# 7940. A replica forgot its own backlog

**Found by** asking of the new credit what is neither a queue that it measures nor a path that it cannot shorten. The cluster's queue was the longest in the quickest majority. A proposer outside that majority took the wait for its own executor for distance, and its window grew to the cap. Equal machines get there too, since only its proposer runs a read.

In the simulator, gateways at one replica's port gave up after 40 ms and tried twice more. That replica applied 10,000 commands a second, and the others 14,000. The load was 60% of the former, and 300% for 1.3 s.

| the backlog that counts | in time in the storm, a second | in time afterwards | the storm through an edge, on equal machines |
|---|---|---|---|
| the old credit, which inferred it | 9,887 | all | passes |
| the majority's | 0 | none | passes |
| its own, if that is longer | 9,996 | all | 75 to 77% of the capacity, where its test needs 80% |
| its own less 5 ms, if that is longer (chosen) | 10,007 | all | passes |

The third was the first guess. A replica's own figure includes the pack that it is answering, so at these low rates one edge's window seems to travel as one clump, with the executors idle in between. That still shows where no peer's figure can outvote it: in format 9, and with one of three down, such a storm gets 73 to 75% of the capacity in time. The old credit got 82 to 90%.

**Left as it is.** A new edge in front of replicas of 0.3 hears of no queue. A storm then gets 11% of the capacity in time (90% before), though it ends, and a bulk load makes another user wait 28 ms (3 before). An upgrade never has that pair, since replicas go first, and the runbook now rolls edges back first.

The test is `TestAStormAtTheSlowestReplicaEnds`.
