# A useless coordinator stayed

**How it showed.** The queues on a coordinator's links grew gently to seconds, and four sound replicas answered almost nothing. The same happened when its only majority included a replica that was fetching a state, and so accepted nothing.

**Cause.** A coordinator was given up only for silence, and these were heard on time.

**The mend.** Each replica watches how long its oldest unsettled batch has waited under the present coordinator (`paxos/patience.go`). After five times the election timeout, half a second by default, its heartbeats say that it is impatient, and the pre-vote counts it as having no coordinator. It goes on following meanwhile, so a minority changes nothing. Time is not counted while the replica itself is stalled, and it does not become impatient while it has a chosen extension to apply.

Watching the base would not have done. Behind long queues it moves steadily, seconds late.

If the whole cluster is slow, elections only make it slower. So the wait doubles with each coordinator that is given up, four times at most, and returns to the least when no batch has been slow for eight seconds. A first version went back to it after one prompt batch, and a cluster with round trips of 400 ms then never stopped electing.

**Tests.** `TestACoordinatorThatGetsNothingChosenIsReplaced`, `TestSlowCoordinatorsAtRandom`, whose trial also ends one seed in 200, and `TestASlowClusterKeepsItsCoordinator`.

**Cost.** A byte in each heartbeat, and eight for each unsettled batch. When a majority's disks all stall for over half a second, an election now follows that helps nobody. A coordinator that took just under half a second for everything stayed, until [532](532-a-coordinator-that-was-slow-for-everything.md).

**The attack.** Under colliding writes in the simulator, up to three of 3, 5 or 7 replicas were put behind queues of 0.2 to 1.2 s, one way or both. Then the disks or
executors of one, three or all five stalled again and again for 0.1 to 0.9 s. None of those 69 cases had more than two further elections, and none had one in its last ten seconds.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
