# 1047. A lull looked like an outage

**How it showed.** Suspected by a tester, from the code, and shown by a test in [1152](1152-a-denied-call-began-an-outage.md). After an Envoy call that was refused, or whose connection closed, a quiet edge took the cluster for silent.
It failed the calls that it shed at the start of the next flood, and Envoy by default admits those.

**The cause.** The edge went by its Envoy calls alone, and such a call never gets the answer that would end the wait.

**The mend.** The edge also follows all that it has asked of the cluster, for anybody (`edge/loop.go`). That wait ends at any verdict, and when a ready cluster owes nothing any more.
It is an outage only if both find the cluster silent. The second alone would not do, since one slow script would pass for an outage.

**The tests.** `envoy.TestALullAfterARefusalIsNoOutage` was expected to fail, and now passes, with a backend that says what the edge would. `edge.TestAnEdgeTellsALullFromAnOutage` checks the edge's part. Each has a planted bug.

**The cost.** While the cluster answers some commands and not Envoy's, as additions during an election, the calls that are shed get `OVER_LIMIT`, where they failed. Each turn of the edge's loop takes one or two more locks, which was not measured.
