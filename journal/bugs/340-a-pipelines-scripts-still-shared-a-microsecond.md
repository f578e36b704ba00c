# 340. A pipeline's scripts still shared a microsecond

**How it showed.** After [161](161-scripts-shared-a-microsecond.md) was mended, a check from outside sent a sliding log's script in two pipelines of 20. All 40 were admitted under a limit of 20, every time, with no fault.

**The cause.** A connection joins commands that wait for one key into one transaction, and a transaction has one time. The first mend gave each *command* its own microsecond, and its tests called the runner directly.

**The mend.** A transaction still takes effect at one time. That time is a microsecond later for each script that may write and has another behind it, and the scripts are told the microseconds that lead up to it. The commit carries that lead, and fails if a write has passed its start. A transaction that ends before its scripts have run also ends its job, so that leads which cost no work cannot add up and drive a key's time ahead. A reader's scripts get no lead.

**The test.** `resp.TestAPipelinedSlidingLogAdmitsItsLimit`, `script.TestScriptsOfOneTransactionAreToldDifferentTimes`, `script.TestATransactionFailsIfAWriteHasPassedTheTimeOfItsFirstScript` and `script.TestScriptsThatNeverRunDoNotAddUpToALaterTime`.

**The cost.** A commit is one to three bytes longer. `TIME` may be behind the time by which keys expire, by a microsecond for each later script of the transaction. Speed was not measured.
