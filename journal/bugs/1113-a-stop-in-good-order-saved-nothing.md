# 1113. A stop in good order saved nothing

**How it showed.** After a burst of writes and a stop in good order, a replica [refused a much lower bound](961-a-replay-refused-what-would-have-fitted.md), though its keys fitted. Found by a tester, on real processes.

**The cause.** The burst was only in the log. An extension is replayed whole, and its changes were more than the new bounds have memory for.

**The mend.** Once a replica has drained, it cuts its state and waits until that is saved (`lastSave` in `replica/lowered.go`). It cuts as one that is short of room does: at a barrier of its own, or between two if no coordinator is left.
It does not bother below 0.8 MiB of log and of changes, which any bounds can replay. It gives up if only a coordinator could help and there is none, or when the step's six seconds are over.

**The tests.** `replica.TestABoundCanBeLoweredAfterABurstAndAStopInGoodOrder` and `TestAServerThatDrainsSavesABurst`, with a planted bug each in `saving.patch`.
The simulator has no such stop. For once, its replicas were made to ask for that cut at random moments, and 300 strict seeds passed.

**The cost.** A stop after writes takes one barrier and one delta longer.

**What is left.** After a crash a start can still refuse. So can one whose peers took such a burst while it was stopping or down. That stays a [known issue](../../docs/known-issues.md).

## A try that failed

For the crash, we let a start keep the log that it finds, and no more, until it has joined and little is unsettled. It then opened its folder again with the new bound.

`TestABoundCanBeLoweredAfterACrashUnderLoad` and `TestABareMajorityStartsWithALoweredBoundAfterACrash` then passed. But the saved state must be free to grow while a replica catches up, and the kept log had taken its room.
In the fourteenth seed of `TestAFolderThatHasShrunkToALoweredBoundStaysWithinIt`, a folder that had been within its 16 MiB grew to 17.6. To pass the bound is worse than to refuse it, so this was dropped.
Keeping the log only where it alone is beyond the bound helped none of the tests. Neither helps `TestCommandsFromBeforeACrashKeepToALoweredBound`, which needs a cut inside an extension.
