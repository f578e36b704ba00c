# 572. A script was known only where it was loaded

**How it showed.** ulule/limiter loads its scripts once, and after `NOSCRIPT` loads them again and tries once more. Behind a load balancer each of those
goes to another process, so calls failed, and many callers let traffic through after an error. `TestLimiters` hid that by repeating them. On Redis it never had to.

**The cause.** Each process had its own scripts.

**The mend.** `SCRIPT LOAD` tells the replicas before it answers, and an edge asks a replica for a script that it lacks (`script/library`).
`SCRIPT FLUSH` follows the same way, or the edge would fetch again what it had forgotten. Scripts are still no part of the state, so
they take none of a tenant's room and need no majority. A replica that restarts has none, as with Redis.

**The tests.** `server.TestAScriptThatIsLoadedAnywhereIsKnownEverywhere`, which failed with either half of the mend taken out. `TestLimiters` repeats nothing now.

**The cost.** A `SCRIPT LOAD` takes a round trip to the replicas, and the first after a replica has stopped takes 250 ms. At an edge, a `NOSCRIPT` takes a round
trip too. The native protocol has three more frames and the peers one, so an earlier replica closes the link of an edge that sends one. Speed was not measured.

**The attack.** Somebody else sent floods and 3,000 random frames as a reader, at an edge and a replica, and froze the replicas. No process failed, and a reader's `SCRIPT FLUSH` is refused.
But see [640](640-an-edges-users-pushed-out-each-others-scripts.md), [641](641-a-flood-about-scripts-got-scans-refused.md) and [642](642-each-miss-took-a-round-trip.md). And a hash was enough to fetch the source: see [760](760-a-hash-gave-away-a-scripts-source.md).
