# 1010. An edge was frozen before it knew the time

**How it showed.** Found by a review of the code, at the end of [1000](1000-a-frozen-edge-charged-twice.md), and then shown by a test. A try with an id waits in an edge that has reached no ready replica since it started.
The machine is frozen with its clocks, and the gateway repeats the try elsewhere. After the thaw the first one is dated after its id's end, so it would be charged too.

**The cause.** An edge sees a freeze as a leap between two pongs. One before the first pong leaves no trace, and can have been of any length.

**The mend.** An edge refuses a try with an id that came before it first heard the time (`session/dates.go`). No doubt short of that is enough, since an id's record is kept for only five seconds after its end.

**What is left.** The Go client does not refuse, because after `WithoutWaiting` every first call with an id would fail. A `Dial` that waits has heard the time.
And an edge goes by the latest moment at which a try can have come, or it would refuse tries that were sent just after it said that it was ready. So it misses one that is still unread at the first pong, if a later packet renews its socket's date.
`session.TestAGoClientThatIsFrozenBeforeItKnowsTheTimeDatesNoTryLate` is expected to fail.

**Tests.** `session.TestATryThatCameBeforeAnEdgeKnewTheTimeIsNotSent`, and on real processes `server.TestATryThatCameBeforeAnEdgeWasFirstReadyDoesNotRun`. Both fail without the mend. The planted bug is in `repeats.patch`.

**The cost.** Tries with ids that wait in a new edge get `TRYAGAIN` when it becomes ready, where they used to run. A retry runs. No format or protocol changes.
