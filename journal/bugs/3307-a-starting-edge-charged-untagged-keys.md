# 3307. A starting edge charged keys without their tag, or failed calls

**Found by** an independent check of the front ends.

**How it showed.** In a store with groups, 29 to 147 of 6,000 reports over 20 starts went to a stray key. With two groups, each new edge failed its first calls, and Envoy admitted banned requests.

**The cause.** An edge with one list of addresses began by taking it for a whole cluster, whose keys have no tags. One with several refused Envoy's calls until it had its map.

**The mend.** Every router now starts without a map. Until it has one, a call waits, for as long as its deadline allows. And the edge keeps `--grpc` closed for up to a second, since a call with Envoy's 20 ms could not wait out a group that is down, while a refused connection is retried elsewhere.

**The test** is `TestACallWaitsUntilTheEdgeKnowsItsStore`. On real processes, all of 148,200 reports over 494 starts reached their budget, and none of 15,062 banned requests got through 20 restarts.

**The cost.** An edge with `--grpc` that starts in an outage serves all of its ports a second later.
