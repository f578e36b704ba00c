# 3509: An upgrade made trimming a log fail

**Found by** an independent check of the operator's tools.

**How it showed.** After `activate 8`, `ZREM` and `LPOP` got `OOM` on collections of 12 to 48 KiB that 0.1 had stored.

**Cause.** The first write turned each into pages, which take more room, even if that write made it smaller.

**Mend.** A collection that is stored whole, and is over 12 KiB already, stays whole until it passes 48 KiB. Only the draft decides that, so it holds in format 8 too.
Paging it at its first growth was the simpler rule, but a log of steady size grows with every second command.

**Test.** `TestALogOfFormat7NeedsNoMoreRoomInALaterOne`.

**Cost.** Each change of such a collection writes all of it, as in 0.1.
