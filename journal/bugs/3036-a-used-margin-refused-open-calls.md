# 3036. A used margin refused open calls

**Found by** an independent check of the mends.

**How it showed.** Once strings had grown into a full share's margin, an open call under a plan could be neither raised nor closed. In a full store, since [3030](../3030-a-held-allowance-is-an-advance.md), neither could a hold on a key with only an allowance be raised.

**Cause.** A share was asked for the largest books less the present ones. A missing key counted as growth, and such a hold no longer makes a counter.

**Mend.** A raise adds nothing to the books, and a close frees more than it adds, so neither asks for them. In a store, all that an open hold needs has the limit of a renewal.
A share has no such limit, so there a missing key still needs the margin for growth.

**Test.** `TestAnOpenCallUnderAPlanNeedsNoMarginForGrowth`.

**Cost.** Open holds can use the room that is kept for renewals.
