# 511. gRPC calls were served after their resets

**How it showed.** Forty gRPC clients reset each call after 100 ms, and tried twice more. After a stall of 2 s no call was answered in time again.

**The cause.** The backlog was in the sockets, and a call was dated when it was read, so it looked fresh. Most of a call's cost also comes before the queue could refuse it.

**The mend.** A connection whose client has lately reset half of its calls has them [shed undecoded](../../internal/serving/front/envoy/rpc/haste.go) when its input has waited for over 10 ms. They get the answer of any call that is shed, which is now encoded once. Both conditions are needed, since Envoy's visitors can cause resets at will.

**The tests.** `rpc.TestCallsAreShedOnlyIfTheyWaitAndTheirClientGivesUp`, and the `grpc` storms of [`make storms`](../515-twenty-storms.md).

**The cost.** What is shed is not counted, and that includes other calls on the same connection, such as reports of usage. Each read looks at the clock once more. That was not measured.

**The attack,** by reading only. Visitors who cause resets do not get through uncounted, since what is shed is refused while the cluster is answering. While the edge is over 10 ms behind, they can get the other visitors of the same Envoy refused, and reports of usage lost.
