# 570. A lowered limit locked its user out

**How it showed.** Found by attacking the mend of [165](165-a-raised-limit-locked-its-user-out.md). A user had taken 500 of 1,000 tokens a day.
The limit was lowered to 10 a day, and she was refused for 49 days. From a million a day it would have been a century.

**The cause.** That mend carries a debt over as tokens, however many more they are than the new bucket holds.

**The mend.** A bucket keeps its old rate until it lacks no more than the new burst, and only then adopts the lower one. To cut the debt down
to the burst would have been simpler. But while some callers still have the high limit, each call with the low one would then refill their bucket.

**The test.** `quota.TestALoweredRateLocksNobodyOut`, with two planted bugs in `rates.patch`.

**The cost.** Until the new rate is adopted, `retry_after_ms` is enough but may be more than is needed. Speed was not measured.

**The attack.** Somebody else drew limits, periods and bursts at random, with forced charges and refunds, and checked what each reply said against the next command. That held. A caller who only looks did not get a raised rate: see [644](644-a-raised-rate-missed-whoever-only-looked.md).
