# 4802. Sliding windows share what is left of a hold's record

**Found by** an independent check of metering, as the rest of [3605](3605-a-sliding-window-has-room-for-every-raise.md).

**How it showed.** A hold on one sliding window and 63 budgets was raised in every step, and refunded. Another caller's grant then counted for too long.

**Cause.** Each check had an equal part of the record, so the window had 30 bytes for its raises, though the budgets left much of theirs unused.

**Mend.** The windows share all that the other draws leave. That holds any raises for 18 windows alone, or for six beside 58 budgets with short keys. No hold has less than before.

**An attempt at the rest.** Every window got all its 166 bytes, in a record of up to 12 KiB, and the pages of tables on the heap grew from 8 to 32 KiB. The answers were then right with 64 windows.
But 2,000 such holds took 16,384 bytes each and counted for 12,278, so a store could pass its bound by a third. Two thirds of each record would also be read unchecked, and every draft would take four times the memory.
That needs changes in the count of room, the checks of memory and the table, so it was not kept. `TestEveryRaiseAmongManyWindowsGoesBackToItsOwnStep` is expected to fail.

**Tests.** `TestEveryRaiseGoesBackToItsOwnStep`, `TestAHoldOfAnyShapeFitsItsRecordAndWhatWasCountedForIt`.

**Cost.** Up to 136 bytes more for each sliding window of an open hold with over 16 checks.
