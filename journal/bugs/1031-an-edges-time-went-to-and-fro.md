# 1031. An edge's time went to and fro

**How it showed.** Found by a tester, on real processes. A Go client that was pointed at an edge got `UNKNOWN` for 1 to 4% of its new ids, with nothing frozen.
The replicas were 40 ms away, and one had a wrong clock, so their accounts of the cluster's time differed by more than 30 ms. It was a regression of [1002](1002-a-thawed-edge-revived-an-id.md).

**The cause.** A client compares each server only with itself, so that a difference between two is no leap. But an edge told the time of whichever replica had answered last, and is one server to its client.

**The mend.** An edge tells the time of the ready replica that is furthest ahead (`LatestClock` in `session/dates.go`). One pong still puts that right after a freeze, where a median would need several.
A client could instead have overlooked gains up to a server's greatest recent reading, but would then miss real freezes of that size.

**Tests.** `session.TestTheLatestClockDoesNotMoveBetweenReplicasThatDiffer` and `edge.TestAnEdgeTellsOneTimeThoughItsReplicasDiffer`. In the tester's case 20 of 1,745 calls got `UNKNOWN`, and now none of 3,437.

**The cost.** `TIME` on an edge is always the latest of the replicas' estimates, where it was any of them. When that replica comes back after an absence, the tries of that one round trip can still get `UNKNOWN`. No protocol changes.
