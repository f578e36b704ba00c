# 1093. An edge took its own backlog for an outage

**How it showed.** In a flood with no fault, the edge failed the calls that it shed, and real Envoy admitted up to 896 requests under a limit of 0. Found by a tester, on real processes, with a `timeout` of seconds.

**The cause.** A shed call fails if the cluster has left a question unanswered for 250 ms ([551](551-a-call-that-was-shed-let-its-request-in.md)). But a question was dated by its call's arrival.
Once the edge read its sockets that late, each question looked overdue as it was asked.

**The mend.** A question is dated when it is asked.

**The test.** `envoy.TestTheEdgesOwnBacklogIsNoOutage`, with a planted bug in `fronts.patch`. The tester's floods, with grpc-go and with real Envoy, then got nothing but `OVER_LIMIT`, in two runs of each.

**The cost.** One more look at the clock for each call. An edge that is behind notices a real outage later by that much, and refuses meanwhile.
