# 643. A count did not wait for a replica

**How it showed.** In the attack on [186](186-a-stall-of-a-bare-majority-refused-patient-callers.md). During a short stall, commands through an edge waited, but `DBSIZE`, `SCAN` and `TH.LIST` got `TRYAGAIN` at once.

**The cause.** They asked the replicas that were ready at that moment, and gave up if there was none.

**The mend.** They look again every 50 ms, for the second that a command would wait.

**The test.** `edge.TestBrowsingWaitsForAReplicaAsLongAsACommandWould`, with a planted bug in `library.patch`.

**The cost.** In an outage each is refused a second later, and they take turns, so a crowd of them waits up to five.

**The attack.** Somebody else sent twelve `DBSIZE` to an edge whose replicas were all frozen. All were refused within about five seconds, `INFO` and `PING` did not wait behind them,
and the next count after the outage was right. But scripts had been left out: see [761](761-a-short-stall-gave-noscript.md).
