# A far expiry lost a refund

**Found by** an independent check of [10605](10605-a-refund-paid-an-expired-credit-into-a-later-counter.md), whose mend caused it.

**How it showed.** A credit had paid 100, and was given the greatest expiry to mean "never". A `REFUND` answered 100, and the counter got nothing.

**The cause.** The mark of a credit shares the expiry's word, and was dropped if the expiry needed its bits.

| option | what speaks against it |
|---|---|
| Take any counter with a far expiry as marked | A `PERSIST` then loses the refund, and a new counter with a far expiry gets an expired promotion. |
| A word of its own for the mark | It changes the size and price of counters. |
| **Cut the expiry of a marked counter to 2^57 ms** | `TTL` then says four million years, and not what was set. |

**The mend,** in format 11, is the last. The manual and the changelog say so.

**What is left** is K240. A counter that becomes a string has no place for the mark. And a hold does not record whether its counter had an expiry, so what a close takes from a deleted wallet counts as a credit's. Both need more stored bytes, which was not built. Undoing 10605 would be worse, since a plain top-up after an expiry then makes money.

**Tests.** Two stories in `quota.TestARefundGoesToACreditWhoseExpiryHasBeenPutOff`. `TestARefundGivesBackWhatACloseTookFromADeletedWallet` is expected to fail.
