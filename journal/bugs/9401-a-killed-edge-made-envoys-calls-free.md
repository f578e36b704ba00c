# A killed edge made Envoy's calls on accounts free

**Found by** an independent check that followed up suspected losses.

**How it showed.** With two edges, 20 kills left about 45 of 11,000 served calls free, and none was counted as lost.

**Cause.** The example did not let Envoy repeat a call after a broken connection. That is right for a budget's report, which has no id. An account's end has one.

**Mend.** `accounts.yaml` retries on `reset`, and often enough to outlast an edge's restart. In 20 kills, none of 9,616 calls was free or charged twice.
It does not retry on `unavailable`: an edge gives that answer for an end that it has logged as lost, and the operator would charge it too.

That alone would have made a new bug, since a receipt lasts only 30 seconds. Suppose that one edge charges an end and dies, Envoy brings it to a second, and an outage keeps it there for a minute. Or the first keeps it, its answer is lost, and the second charges it.
So each edge must know whether another may have the same end:

| option | why not |
|---|---|
| Take every end as in doubt | An end that waits beyond its lease would be lost, and is charged today. |
| Compare `x-envoy-expected-rq-timeout-ms` with `grpc-timeout` | They are the same if the retry comes within a millisecond. |
| A longer `keep` | It costs memory for every call, and an outage can be longer still. |
| **Have Envoy number its attempts** | Chosen. Its gRPC client does not, but an upstream filter runs for each attempt, and can. |

A later attempt is in doubt from the start. A first one that has to wait is in doubt until Envoy has answered a ping behind our answer.
An end in doubt goes as it is for 20 seconds, and then only with `IFOPEN`. Reading that code showed an older hole: a try within those 20 seconds was persistent, so a copy of it could run minutes later, after the receipt on which it counted. It now ends with its deadline.

With four outages of 40 seconds and killed edges, none of 3,702 served calls was free or charged twice, and 3 were counted as `unknown`.

**Cost.** Ends that are on their way as an outage of over 20 seconds begins are counted as `unknown` if they had run, where the session used to find that out. Without the header, all is as it was.

**Tests.** `examples.TestEnvoysLedgerThroughFaults`, and those in `envoy/repeats_test.go`.
