# 4807. A receipt lost the length of a pause

**Found by** an independent check of [4800](4800-a-scripts-lives-are-moved.md).

**How it showed.** A `TH.CLOSE` beside a script met a pause of 70 ms, and its receipt ended that much early.

**Cause.** No joint command's life was moved, since a hold's counts from its arrival. A receipt's counts from the draft.

**Mend.** Only a hold is left out.

**Test.** `TestTheReceiptOfACloseThatWasHeldUpLivesItsWholeLife`. **Cost.** None.
