# Commands that waited for a lost group ran by its successor's old plans

**Who found it.** An independent check of the mends of the request path. Version 0.4 had it too.

**How it showed.** A patient pipeline waited for a lost group, whose restored copy came up at the same addresses within four seconds. 300 of 300 spends of 50 were granted under an acknowledged allowance of 5.

**The cause.** The router decides whether to compare plans when it takes a command. What was already in the group's queue went to whichever cluster answered next.

**The mend.** When another cluster takes a group's place, all that is queued for it gets `TRYAGAIN` (`Group.noteSuccessor`). Nor is anything kept waiting for a stalled group whose plans may be old. To hand the commands back to the router would have saved a retry, but needs a new way out of the queue that keeps their order.

**The cost.** Queued commands that use no plan are refused too. None of them has run. A lone cluster keeps its queue.

**Test.** `route.TestCommandsThatWaitedForALostGroupDoNotRunByItsSuccessorsOldPlans`. On real processes 0 of 300 are now granted.
