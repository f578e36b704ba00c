# 4855. A script's load was refused in an outage

**Found by** an independent check of clients, with express-rate-limit.

**How it showed.** An edge restarted during an outage. Afterwards 3 to 6 of 12 gateways failed every request for good, since their library keeps the error of a `SCRIPT LOAD`.

**The cause.** The new edge answered `NOSCRIPT`, so all loaded their scripts. Loads share one turn, and each kept it for a second while it waited for a replica. Those that waited five seconds were refused.

**The mend.** Such a load is checked and kept by its own process, without the replicas. That is all that the others had achieved.

The same check had a fleet start together, and thousands of its loads were refused with no fault. All 10,000 now pass, the last after six seconds.

**The test** is `resp.TestALoadThatGetsNoTurnAtTheReplicasStillLoads`. The check's script now finds none of 12 failing. **The cost** is that another edge may answer `NOSCRIPT` for that script, as it may after any restart.
