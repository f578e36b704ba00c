# 1383. What no edge can do for Envoy in a flood

Two known issues were looked at again, after [1090](bugs/1090-a-long-request-was-refused-unread.md) and [1211](bugs/1211-a-slow-edge-blamed-the-cluster.md).

## Envoy gives up, and admits

Envoy admits a request when its `timeout` passes or its circuit breaker is open, unless `failure_mode_deny` is set. In the second case it sends nothing, and in the first the delay can be all in Envoy or the network.
Either way no byte from the service reaches it before it decides. So its decision is the same for every service, and no service can change it.

What an edge can do is to count what was admitted. A report that reaches it is now charged even if its call has expired, been reset or lost its connection ([1382](bugs/1382-reports-of-usage-were-lost.md)).

## A request is refused, though its rules never refuse

Take two calls whose headers have come, and whose requests have not. One names an unlimited rule, and the other a limit that is used up. Their headers are the same, so an answer now is the same for both, and is wrong for one.
To wait is no way out. The edge has finite memory, so with enough such calls it must answer or drop one. And a call that waits runs into Envoy's timeout or breaker, which admits the second request. In 1090 waiting raised the share that got past their limit from 20–25% to 43–54%.

So some request gets the wrong verdict, and the only choice is which. We refuse, say `uncounted` in the metadata, and charge nothing.

**One case was mended.** A call beyond its connection's 4,096 was answered at its headers, though its request was in the next frame. It now waits for that like any other shed call. Only one waits at a time, so it costs nothing.

**What this does not prove.** A shed call is also refused if it has dozens of descriptors, or a long value whose middle a rule looks at. Its request has come, so a matcher that streams could judge it.
That is a stated limit on the work for a call without room, and not an impossibility. To lift it would let a visitor choose what shedding costs, and a flood ends only if that is small. It was not built.
