# 1050. A reserve gets a date

**How it showed.** A replica or an edge was paused for seven seconds while a `TH.RESERVE` waited. A retry was granted elsewhere, and settled. After the pause the first try opened the hold again, and a balance of 90 fell to 30.
Found by testers, on real processes, in four forms: with a later packet behind it ([1040](1040-a-reserve-behind-a-pipeline.md)), alone over HTTP, in a script or transaction that waited for the runner, and in a script that puts the command's name together.

**The cause.** Only the queue judged a reserve's wait, and only by the age that serves for deadlines. That is the last packet's over RESP, leaves out the wait behind long replies, and is zero over HTTP. Waits after the queue did not count.

**The mend.** Each front end says how much earlier a reserve may have come (`submit.Terms.Doubt`), from what it [knows for ids](860-an-id-outlived-its-end.md). An idle socket is seen to be empty all the time, so idleness adds nothing.
A replica turns that into a date by the cluster's time, which stays with the command (`admit.Command.Date`). It is checked when the command leaves the queue, comes back from a lookup, or reserves in the runner. There a script's own date counts too, whatever its text.

**The tests.** `faults.TestAStrandedReserveDoesNotRunThoughMoreIsSentBehindIt` was expected to fail, and now also covers HTTP, an edge and idle connections.
`resp.TestAReserveThatLayThroughAPauseIsDatedNoLaterThanItCame`, `session.TestAReserveThatMayHaveLainInItsSocketIsNotSent` and `sim.TestAReplicaJudgesAReserveByTheDateThatComesWithIt` have planted bugs in `repeats.patch`. The check after a lookup has no test of its own.

**The cost.** After a pause of five seconds, a fresh reserve gets `TRYAGAIN` too if it shares its socket with other packets, since nothing says when it came. Each queued pack takes 16 bytes more, and each command in a pipeline 8. Speed was not measured.
