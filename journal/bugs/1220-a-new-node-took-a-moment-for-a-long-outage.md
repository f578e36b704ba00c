# 1220. A new Node took a moment without a majority for a long outage

**How it showed.** Found by a tester, on real processes: after a pause of 7 s and a fetched state, a loader's backlog got `CLUSTERDOWN` in one run of ten. A review of the code suggested the cause, and the simulator showed that it gives that reply. The tester's run was not traced.

**The cause.** A replica without a majority refuses at once whoever is less patient than the outage has been long. It counted the outage from when its Node last served. The Node that [adopts a loader's commands](1091-a-replica-that-fetched-a-state-refused-its-loaders.md) has never served, so its first moment without a majority seemed as long as the life of the process.

**The mend.** The time for which loaders wait on the way to a fetched state is no part of an outage. They are still refused after four seconds in which nothing moves.

**The test.** `sim.TestALoaderWaitsOutABriefLossOfTheMajorityAfterAFetch`, with a planted bug in `fronts.patch`.

**The cost.** If the majority is lost for good just then, callers wait out their deadlines during the first second, as at any other replica.
