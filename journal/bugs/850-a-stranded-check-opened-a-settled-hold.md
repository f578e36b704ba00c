# 850. A stranded check opened a settled hold

**How it showed.** Found by a tester, on real processes. A `TH.ALL` with a `RESERVE` lay for seven seconds in a frozen replica, while its retry was granted and settled. When the replica woke, the balance fell from 90 to 30, until the hold lapsed.

**The cause.** Only a `TH.RESERVE` that stood alone was refused for being late.

**The mend.** A `TH.ALL` that reserves is refused likewise.

**The test.** `quota.TestAStrandedReserveDoesNotRunAmongOtherChecks`, with a planted bug in `repeats.patch`.

**The cost.** Such a command gets `TRYAGAIN` after a stall of five seconds. The state machine has changed, so do not mix this build with earlier ones.

The tester also sent a refused `MULTI`..`EXEC` again, as the documents allowed, and it ran without its `WATCH`. Any `EXEC` ends a watch in Redis too, so the documents were wrong, and now say to begin with the `WATCH`.
