# 3601. A close pays with what it frees

**Found by** an independent check of the mends, as the rest of [3036](3036-a-used-margin-refused-open-calls.md).

**How it showed.** A full share keeps a few hundred bytes for open calls. Once raises had made a few ended windows again, the close of every call with a missing key got `OOM`, also if that key had only an allowance. Version 0.2 had made that counter at the hold.

**Cause.** A share was asked for the whole record of each missing key, whatever the close would do or free.

**Mend.** A close frees 140 bytes and the key's name with each budget's draw, which is more than the key, its receipt and a new period take. So it asks for nothing, in every format.
In format 9 a raise or a close also asks nothing for a limit of which it holds enough, since it will not make that key. Its conditions check that when it is applied.

**Rejected.** To count every limit's record in each open hold would also cover a cost above the hold on a limit that has ended. That would about double what an open call counts for. Such a close still needs the kept part of the margin, which only open calls and renewals can use, and it gets a plain `OOM` if that is gone.
The same goes for a cost of 2³⁵ or more, for a key too long for the record to spell, and for the limits of a close inside a transaction or a script.

**Tests.** `TestCallsOnMissingKeysAreClosedInAShareWithoutAnyMargin`, `TestTheLargestPrepaidCloseTakesNoMoreMemoryThanItFrees`.

**Cost.** In a full share or store, the lookup of a joint command reads its record once more. Not measured.
