# 9030: Limits that needed no room used up a close's room

**Found by** an independent check of [9002](9002-a-close-got-oom.md), whose mend caused it.

**How it showed.** A share was lowered below its use. A hold listed windows, which had since ended, before a `SPEND` on a key without a counter. Its close of 50, for 100 held, got `OOM` at every try. In format 10 two keys of 500 bytes were enough, and in format 11 63 of 100 bytes. Version 0.4 took them all.

**Cause.** The hold's room was handed out in the order of the checks. Only afterwards were the limits found to need none, since the hold had enough of them, and their part was not given back. Nothing was left for the budget, which 0.4 always paid for.

**Mend.** The room is handed out last, and to budgets before limits, which may lie in a share that has room. No logged condition relies on those figures, so it needs no format.

**Cost.** A second pass over the checks of a close, when it is admitted.

**Test.** `TestACloseForLessThanItHeldNeedsNoRoomHoweverManyLimitsComeFirst`, in formats 10 and 11.
