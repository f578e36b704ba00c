# 3005. An allowance hid the balance

**Found by** an independent check of metering, and a review of the design.

**How it showed.** With an allowance of 100 and a balance of 50, `TH.ALL SPEND 100 .. DEBIT 50` was refused. During a hold, `TH.DEBIT` refused what fitted, `GETDEL` answered too little, and `SET NX` failed.

**Cause.** Both a hold and the trial of a `TH.ALL` took the allowance's share from the counter.

**Mend.** In format 9 neither does. See [3030](../3030-a-held-allowance-is-an-advance.md).

**Test.** `TestAHoldOfAllowanceChangesNoReplyAboutTheBalance`, `TestScripts/advances`.

**Cost.** That of 3030.
