# 3114. A hold that was open at a split stopped purges

**Who found it.** An independent check of groups.

**How it showed.** `TH.FORGET` of its name, and so `TH.PURGE IDS`, got `UNKNOWN` for as long as the hold could have lived.

**The cause.** Its record stays in both groups, and no close comes to the other. That one refused, and the edge merged a refusal and an answer into `UNKNOWN`.

**The mend.** The refusal now wins, and a purge passes over it. A group does not list a hold whose keys it lacks. In format 9 it answers 0 for it, but keeps the record, since keys that are frozen there still count on it.

**The tests.** `route.TestTheNameOfAHoldThatIsOpenInOneGroupIsRefusedForGood`, `groups.TestAHoldThatWasOpenAtASplitIsForgottenOnceItIsClosed`.

**The cost.** The record takes its room until the hold would have ended. If all its keys are too long to be spelled out in it, `TH.FORGET` gets `ERR` until then, as in format 8.
