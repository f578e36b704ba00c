# 1091. A replica that fetched a state refused its loaders

**How it showed.** After a pause of 3 s under small bounds, a replica fetched a peer's state, and answered a patient loader's whole backlog with `LOADING`. Found by a tester, on real processes, and left open by [852](852-a-replica-that-caught-up-refused-a-loader.md).

**The cause.** A fetched state is taken into use by ending the Node and opening another. The queue ended with it, and nothing was queued in between, or until the next had joined.

**The mend.** From when a replica that has served begins to fetch a state, deep pipelines that name no deadline wait, and the next Node's queue adopts their commands (`replica/loaders.go`).
They are refused after a minute, or after four seconds in which the replica neither fetches nor opens its folder. All other callers are refused at once, as before.

Two things would have made that a wrong answer. A machine that is resumed from a snapshot may have run the waiting commands already, so that ends the wait.
And only the old Node knew that the machine had been frozen, so the new one would have taken a waiting `TH.RESERVE` or `TH.ONCE` for fresh. The leaps of time now outlast a Node, and a later leap no longer hides an earlier one.

**The tests.** `sim/loaders_test.go`, with three planted bugs in `fronts.patch`. `server.TestALoaderIsNotRefusedWhileItsReplicaFetchesAState` uses real processes.

**The cost.** A loader, or a gateway that looks like one, learns up to a minute later that it should go elsewhere.

## What is left

**Commands that were proposed** before the replica saw that it was behind get `UNKNOWN`. That cannot be mended at the replica: the others have applied them and dropped that part of their logs,
and two histories with different replies can lead to the same state. Only a client session keeps replies in the state, so a loader behind an edge is spared.
`sim.TestALoaderLearnsTheOutcomeOfWhatWasProposedBeforeAFetch` is expected to fail.

**Commands that had left the queue**, for the runner of scripts or for a look at a full store, still get `LOADING`. They did not run. No way back into the queue was built for them.
