# A crossing command let a write overtake

**Who found it.** An independent check of the request path.

**How it showed.** In the trial of a first split, a connection to an edge pipelined `GETDEL a`, `MGET a b` and `SET a 500`. The replies were the string, `CROSSSLOT` and `OK`, and the key was then missing, in 10 of 10 pipelines.

**The cause.** Each command of a chain names only the last one on its key. `runOnce` recorded the outcome `CROSSSLOT` before it looked at the predecessors, so the second command counted as run while the first was still in a runner. The third then ran.

**The mend.** From format 11 on, a crossing command gets its outcome only in its turn. Before that it gets `ChainBroken`, as any other does.

**Elsewhere.** A proposer answers the repeat of a crossing `TH.ONCE` from its id, without logging it. An edge takes a reply that is no error to mean that the predecessors have run, so one that names any now gets `ChainBroken` too. Other refusals of a proposer leave no outcome, and the edge keeps them behind their predecessors.

**The cost.** One more round trip for such a command. In format 10 the bug stays, since 0.4 must apply the same log.

**Tests.** `quota.TestACrossingCommandLetsNoFollowerPassItsPredecessor` and `TestARememberedReplyIsNotGivenAheadOfAPredecessor`.
