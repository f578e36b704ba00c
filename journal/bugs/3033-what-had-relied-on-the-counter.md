# 3033. Three things had relied on a held allowance's counter

**Found by** an independent check of the mends.

**How it showed.** After [3030](../3030-a-held-allowance-is-an-advance.md), a key with a held allowance could become text, so that its closes failed. `export` left such holds out. One on a long key could not be listed or purged once its counter or its books were deleted.

**Cause.** Each looked only at the counter's holds, and a long key's name is stored only in its other records.

**Mend.** Drafts and the export count advances. A long key with a plan is found by its books, and a purge leaves those empty while an advance is open.
A long key without a plan, whose overdraft is held, is still lost to listings if it is deleted. A bucket or a window can still take the name of a missing budget.

**Test.** `TestAKeyWhoseAllowanceIsHeldStaysABudget`, `TestTheAdvanceOfALongKeyIsListedWithoutItsCounterOrItsPeriods`, `TestAnExportHasWhatIsHeldOfAnAllowance`.

**Cost.** An export keeps the names of long keys with books in memory. Such a purge frees little, and may take a missing key's room until the next barrier without being admitted for it.
