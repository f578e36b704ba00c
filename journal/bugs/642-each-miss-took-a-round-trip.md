# 642. Each call of a missing script took a round trip

**How it showed.** A pipeline of 10,000 `EVALSHA` of an unknown script took 6.9 s through an edge, on a busy machine. The `EVAL` with which a client mends that waits behind them.

**The cause.** Since [572](572-a-script-was-known-only-where-it-was-loaded.md) the edge asked a replica at every miss, one after another.

**The mend.** It asks once for each read from the socket. All of that input was sent before the question, so the answer holds for all of it. The pipeline now takes 0.02 s.

**The test.** `resp.TestAPipelineDoesNotAskForAMissingScriptAtEveryCall`, with a planted bug in `library.patch`.

**The cost.** None. While every replica is frozen and its link still open, each read with a miss still waits a second.
