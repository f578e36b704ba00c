# 512. Gateways that begin with a backlog

**How it showed.** An edge was killed and restarted. Thirty gateways began their new connections with all that they had kept, were taken for loaders, and stayed in their storm. [Entry 173](173-retries-made-gateways-deep.md#still-open) left that open.

**The cause.** A kept backlog and a file differ only at their ends, and with equal turns no connection got there.

**The mend.** One of a user's new deep connections goes first. If it gets to the end of its backlog, and then goes on at under half the mean rate at which it began, it is a gateway, and so are those that came with it. A file ends, a loader with a fixed window never works its backlog off, and a slow program has sent no more than its pace explains. A connection that is alone is never judged so.

**The tests.** `admit.TestGatewaysThatBeginWithABacklogGetOutOfAStorm` was a case that was expected to fail. `TestLoadersThatBeginTogetherAreNotTakenForGateways` and `resp.TestOneOfTheNewDeepPipelinesGoesFirst` are new, as are the `restart` storms of [`make storms`](../515-twenty-storms.md).

**The cost.** In their first three seconds, a user's deep pipelines take very unequal turns. A loader that starts within a second of its own user's reconnecting gateways is taken for one of them. So are loaders that start together, if the first sends a batch and then trickles.

## What cannot both hold

Entry 173 argued from bytes alone. But the store can also act, and watch what the caller does then. Might some such trial tell every loader from every gateway?

No. Take any gateway that retries, and make a loader of it: the same program, sending the same commands at the same moments, also in answer to refusals and delays, but whose owner wants every one of them run. No trial shows a difference. If the store spares that loader, it runs all three tries of each of the gateway's requests, which is 2.4 times the capacity at a usual load of 80%. Nor would it help to look for repeated commands: loaders repeat `INCR`, and a gateway's retry may go to another edge.

So two sets are left, and each has a test that is expected to fail.

| who sends the same | who wins | why |
|---|---|---|
| a loader at a pace that the cluster has kept up with, or several at once; and gateways | the gateways | A storm must end. The loader can declare its patience. |
| one lone connection that is far behind from its beginning, or always sends over 100,000 commands a second; and a plain `redis-cli --pipe` | the loader | Otherwise every bulk load that is faster than the cluster would be refused, with no storm anywhere. The gateway can name a deadline. |

**The attack.** Somebody else started eight or nine `redis-cli --pipe` together, fed by files, `gunzip` and `awk`, at an edge with one thread, also while pausing it five times. None of 5 million commands was refused.

### A second reader's view

**I agree that the two promises cannot both hold as they are worded.** The store sees only what is sent and when, and the two callers can agree in all of that.

**I do not agree that this settles the second row.** The proof needs a loader that sends again what has been slow to be answered. A plain `redis-cli --pipe` never does, so it has not been shown that this one loader cannot be told from a gateway. It has been shown that we know no way: the gateway's excess is its retries, and to the store they look like more of a file.

**The choice there is right, though it goes against the rule that the storm's promise comes first.** The other choice would refuse parts of ordinary bulk loads on a healthy cluster, with a tool that does not retry and so leaves them undone. This one costs time only, for a rare caller who can name a deadline. But for that caller the storm's promise is broken, and not excused. It stays a known issue.
