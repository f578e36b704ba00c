# 3908. Reports of usage through a round of faults

**The problem.** The fault suite speaks gRPC itself, and judges totals. Most bugs of reports needed a real Envoy, groups, or a counter that paid for another's plan.

**The check.** `examples.TestReportsOfUsageThroughARoundOfFaults` puts Envoy before two edges and two groups of three. Three teams spend under two plans, of which one draws on an allowance and the other on credit.
Under load it kills one replica of each group, pauses all, kills all, stops an edge as it wakes, and restarts one in an outage. After each fault it compares all six accounts with what Envoy served. CI runs it once, and `make faults-fronts` five times.
It lies beside the other tests that start Envoy, whose harness it uses.

It kills no edge under load, since reports that lie unread in its sockets are then lost uncounted. A test beside it kills an edge whose reports have all been read.

**Three tests were made as strict as they had been.** The limit on a user's connections must be the audited cause of a refused stream. Calls that are shed without a request must be logged as that. And the door's test sends its write and its close in one packet, so it no longer skips on a busy host.
