# 813. go-redis resent what had run

**How it showed.** Found by a tester, on real processes. Ten go-redis clients with the default options sent pipelines of six `INCR`s to an overloaded edge. No connection was lost, and nothing timed out. The counters ended 10 to 70% above what had been acknowledged.

**The cause.** go-redis sends a whole pipeline again if its first reply is `TRYAGAIN`, `LOADING` or `CLUSTERDOWN`. Redis then refuses all of it. We refuse command by command, and in an overload the oldest first. Each reply was true, and the pair was not.

**The options.**

| | |
|---|---|
| Refuse all that lies behind a refusal | Those commands may be on their way to the replicas already, or not have arrived. |
| Another prefix, for everybody | Every gateway that knows the three would take the new one for an error that lasts. |
| **Another prefix, for go-redis** | Its handshake gives it away. It gets `TRYAGAIN:` where other commands follow the refused one, and does not know that. |

**Tests.** `resp.TestGoRedisDoesNotResendWhatHasRun`, with a planted bug in `fronts.patch`. The first case was exact in two runs after the mend, and wrong in one without it. Two tests of package `server` that read the prefix now allow the colon.

**The attack.** Another tester saw by reading that a second command which waits aside was not counted as company. It is now: `TestARefusalBeforeACommandThatWaitsIsGuardedToo`.

**The cost.** go-redis no longer retries such a pipeline by itself, also where all of it was refused. `redis.IsTryAgainError` is false for those replies, while `redis.HasErrorPrefix` holds. Any other client that greets with `hello` in lower case gets the colon too.
A lone command, and a transaction whose `EXEC` is refused, are retried as before.

**What is left.** A client without such a handshake sends the same bytes as one that needs the usual prefix, so no reply suits both. `TestAnUnknownClientDoesNotResendWhatHasRun` is expected to fail.
Likewise a pipeline looks like a lone command, if the network delivers exactly its first command and that is refused before the next byte comes.
