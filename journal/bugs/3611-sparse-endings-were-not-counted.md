# 3611. Sparse endings were not counted

**Found by** reading, in an independent check of disks.

**How it showed.** Only in a unit test. With 9 of each 32 holds left, the list of their ends took 2.1 MB and counted for 0.6 MB. So a store could pass `--max-memory` by about 86 bytes a hold.

**Cause.** A block shrinks only when an eighth of it is left, and each ending counted as in one that is half full.

**Mend.** The list knows its capacity, and the store counts what that takes beyond the old figure and 64 KiB. To shrink sooner would copy the busy blocks at every few settles. A tenant's share does not count it.

**Test.** `TestTheMemoryOfSparseEndingsIsCounted`.

**Cost.** Such a store is full a little sooner.

**A suspicion that did not show:** that dropped holds with long names, which the sweeper limits by their number, could pass the bound. They count until they are swept, and the sweeper's idle steps find them though every stretch is quiet. `TestAFewLargeHoldsOfADeletedKeyAreSweptInTheEnd` passed unchanged.
