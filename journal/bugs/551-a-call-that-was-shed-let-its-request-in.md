# 551. A call that was shed let its request in

**How it showed.** In a flood the edge answered `UNAVAILABLE` or `RESOURCE_EXHAUSTED`, or reset the stream, and Envoy admitted those requests.

**The cause.** A flood and an outage got the same answer, though visitors can cause only the first.

**The mend.** A call that is shed gets `OVER_LIMIT` if the cluster has kept answering other calls since it arrived. After 250 ms without an answer it
fails as before, and Envoy's failure mode decides. A call without room in the buffers, or beyond a connection's 4,096, is answered before its request is read.

**The test.** The story `envoy/testdata/flood`, `envoy.TestAFloodOfCallsGetsNobodyPastALimit`, `TestACallBeyondTheConnectionsLimitIsRefused` and
`TestCallsThatAreShedInAnOutageFail`.

**The cost.** An overloaded edge now refuses requests that were within their limits, and so may a busy one in the first 250 ms of an outage. Each call takes one more lock. Speed was not measured.

**What no answer can mend.** Real Envoy was flooded for 4 s by a visitor who was over its limit, on four busy cores that it shared with the cluster.
The edge failed 3 of 106,000 calls, all of them past their deadline. But Envoy admitted up to 84% of the requests by itself. With 2,000 connections and its default `timeout`,
it gave up on 16,536 calls. With 3,000 and its default circuit breaker, it never sent 12,978. The example now raises the breaker. To refuse every call that is about
to be late would not reach those, and would turn each slow sync into 429s. This stays a known issue.

**The attack.** Somebody else found that it refused requests in shadow mode too: see [624](624-a-flood-refused-requests-in-shadow-mode.md). Both checkers read `uncounted` before they take a verdict.
