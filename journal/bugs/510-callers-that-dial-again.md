# 510. Callers that dial again

**How it showed.** go-redis and Go's `net/http` close a connection when they give up on a request, and dial another for the retry. After the replicas had stalled for 2 s, none of their requests was answered in time for as long as we watched. Every earlier storm had been played by callers that keep their connections.

**The cause.** The kernel's queue of 4,096 new connections stayed full. It is in order of arrival, so each had been given up by the time that it was accepted, greeted and served. A connection costs five to ten requests.

**The mend.**

- A [door](../../internal/serving/front/limit/door_linux.go) on each client port closes, unread, a connection whose caller has waited in a crowd and left. It then shortens the kernel's queue to 16, and lengthens it again as that empties. The calls that do not fit cost the process nothing.
- New connections go behind those that the process has. The RESP server takes four for each thread at a time, and HTTP and gRPC give way before each.
- `CLIENT SETINFO` and its like are answered on the spot. Each used to take a goroutine and a turn.

A first draft emptied the kernel's queue into a stack of its own, and let the newest in first. That ended the HTTP storm, and not the other: merely to accept and close three connections for each request was more than the core could do.

**Still open.** With the short queue, HTTP storms ease but seldom end in time. As we read Go's client, while its calls hang it gives each free connection to the request that is about to give up, and so loses it. Keeping the long queue, and closing whatever had waited in it for 15 ms, was far worse, and was taken out again. The first draft's stack, on the HTTP port alone, is the next thing to try: it was seen in only one storm, on a slowed core.

**The tests.** `limit.TestCallersThatHaveGivenUpShortenTheQueueUntilItEmpties`, `resp.TestABusyLoopTakesFewNewConnections`, `TestAGreetingWaitsForNoSlowCommand`, and the `redis` and `http` storms of [`make storms`](../515-twenty-storms.md). Only those show how HTTP gives way.

**The cost.** While the queue is short, any caller's attempt to connect may be ignored, and its kernel repeats that after a second. That goes for other users, probes and edges too, as it did when the long queue was full. A client that writes a command, waits over 15 ms and half-closes, all before a crowded port has accepted it, is cut off, and the command does not run. Each accept takes one system call more. All this needs Linux.

**The attack.** Somebody else had 200 clients half-close at a paused edge. Those that did so at once were all served. Of those that did so after 100 ms, 183 got a reset and were not counted, and 17 were served: none was lost in silence. An HTTP client that half-closes got a 504, as it did before. But the few at a time [kept most callers out of a busy edge](721-a-busy-edge-let-few-connections-in.md), which is mended. A stranger's flood against the short queue was not tried.
