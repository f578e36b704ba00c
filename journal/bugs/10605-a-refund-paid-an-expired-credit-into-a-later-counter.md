# A refund paid an expired credit into a later counter

**Found by** the author of [9006](9006-a-debt-made-a-promotion-last.md), and widened by [an independent check](9032-a-charge-by-increx-made-a-promotion-last.md). It is K66, of which a part is left.

**How it showed.** A promotion of 100 was spent and expired. A top-up of 5, or a spender's `DECRBY`, made its key anew. A `REFUND` then left 105 that never expire.

**The cause.** Books did not say which counter had paid.

| option | what speaks against it |
|---|---|
| Books note how much expiring counters have paid, and a lasting counter gets none of it | A promotion that is still valid loses its refund after a `PERSIST`, a `SET`, or a top-up of its debt. That is commoner than the bug. |
| They note the expiry too | The same, once the old expiry has passed. A key that was persisted and one that was made anew are then the same bytes. |
| Mark every counter that pays | Every paying counter grows from 17 to 25 bytes, and leaves the quick path of adds. |
| **Mark a counter that pays while it has an expiry, and note those payments** | It does not tell two promotions apart. |

**The mend,** in format 11, is the last. The mark shares the expiry's word, outlasts `PERSIST`, `EXPIRE`, `SET` and debts, and ends with the counter. An unmarked counter gets back only what unmarked ones have paid. What a close takes from a counter that has gone counts as a credit's.

**What it costs.** A promotion that has paid takes 25 bytes instead of 19, and its books about ten more. Both are within their prices. Books whose every row has huge figures have no room for the note, and refund as before. A promotion that is deleted or renamed, and made again, no longer gets its earlier payments back.

**What is left.** A second promotion under the same name, once it has paid too, can get the first one's payments. To write those off when a new counter is first marked needs a third number, and is wrong for keys without a plan: the books have one figure for all of those, so the earlier promotion may be another key, and still valid.

**Tests.** `quota.TestARefundGivesNothingOfAnExpiredCreditToALaterCounter` and `TestARefundGoesToACreditWhoseExpiryHasBeenPutOff`. The checker has the new rule: `check.TestModelAcceptsRefundsToKeysThatAreMadeAnew`.
