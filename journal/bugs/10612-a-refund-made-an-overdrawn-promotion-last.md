# A refund made an overdrawn promotion last

**Found by** an independent check of [10605](10605-a-refund-paid-an-expired-credit-into-a-later-counter.md). Version 0.4 has it too.

**How it showed.** A promotion of 100 was closed at 101, and its time passed. The customer paid 6, and a `REFUND` left 106 with no expiry.

**The cause.** The debt kept the counter, and so its mark as a credit. A top-up, a `SET` or a `PERSIST` then dropped the expiry that had passed, and left the mark.

**The mend,** in format 11. All three go through `DropParked`, which ends the mark if the time has passed.

That alone was the first idea, and would have lost money: the books noted the debt as the credit's too, so a customer who had paid it off would get none of it back. So only what a counter has, with its holds, is now noted as the credit's. A refund to a credit in debt takes the debt off first, or a later counter could get that amount again.

**What it costs.** One sum when a marked counter pays. Other commands do nothing more.

**The test** is `quota.TestARefundGivesAnOverdrawnCreditOnlyItsDebtOnceItsTimeHasPassed`.
