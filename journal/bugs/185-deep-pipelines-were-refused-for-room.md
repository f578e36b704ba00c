# 185. Deep pipelines were refused for room

**How it showed.** Through an edge, a pipeline got `TRYAGAIN` when it turned from quick scripts to slow ones, and when its scripts had long replies and `--max-disk` was 64 MiB. A loader that sent 5,000 commands a second was refused beside a storm.

**The cause.** A replica does not know which of an edge's commands may wait for any time. It refused those that had waited a second for its runner, or that found no room in the edge's session. The edge tried again for some seconds, and then passed the refusal on. The slow loader sent just what a gateway does.

**The mend.** The edge [puts such a command back in its queue](../../internal/serving/session/retry.go), once every copy has been refused, and starts the user's call limit again. It does so for as long as anything of that user's is being served. The slow loader can declare its patience; [entry 173](173-retries-made-gateways-deep.md) shows why it must.

**The tests.** `session.TestADeepPipelineThatTurnsToSlowCallsIsNotRefused`, `TestADeepPipelineWaitsForRoomInItsSession` and `resp.TestALoaderDeclaresItsPatienceItselfOrByItsUser`. With real processes, none was refused of 68,000 quick and slow scripts, of 3,000 with long replies, and of the 25,000 commands of a slow loader that had sent `TH.DEADLINE 0`.

**The cost.** A script whose reply finds no room is run again, and its result thrown away, until there is some. Those 3,000 took 40 s.

**The attack.** Somebody who did not write the mend piped 1,500 scripts with long replies and `INCR`s on 100 keys through an edge, while each replica in turn was killed. None ran twice, out of order or after its refusal, but 94 got `TRYAGAIN` and 18 `UNKNOWN`. `TestNoNewNumberLetsACallRunTwiceOrAfterItsRefusal` mixes refusals and broken links at random. Two ways to wait for ever were found and mended: entries [380](380-a-held-up-command-went-round-for-ever.md) and [381](381-a-command-in-doubt-waited-for-its-own-room.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
