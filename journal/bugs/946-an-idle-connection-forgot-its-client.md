# 946. An idle connection forgot its client

**How it showed.** Eight go-redis clients were idle for three seconds, and then sent pipelines into an overload. All were charged about a third too much, just as before [entry 813](813-go-redis-resent-what-had-run.md). Found by a tester, on real processes.

**The cause.** A quiet connection gives back its pipeline's memory by making a new pipeline. What the handshake had shown was kept there, and was lost with it. That undid [942](942-redis-py-resent-what-had-run.md) too.

**The mend.** The new pipeline takes it over (`resp/pipeline.go`).

**The test.** `resp.TestAClientIsStillKnownAfterItsConnectionWasIdle`, with a planted bug in `fronts.patch`.

**The cost.** None.
