# 3017: A list of equal entries could not be trimmed

**Found by** independent checks of the Redis side and of disks.

**How it showed.** In a full store or share, `LTRIM` and `LPOP` got `OOM` on a list with long runs of equal entries, and such a log could not slide.

**Cause.** Equal pages share a record. Cutting into one took a spare record, and the same write asked for a new spare.

**Mend.** A head keeps a spare for each page that shares a record, and only a write that makes the collection larger asks for spares. A head of 0.2 gains two with each such write.
A record for every page would be simpler. But one command may write only 64 KiB, and a limiter that pushes 5,000 equal entries fits that only because they share.

The first form gave a write all its spares at once. An independent check of the mend found that `RENAME` of a long list then passed that limit, or ran out of slots and panicked in its runner. A write now gets at most 18.

**What remains.** `ZINCRBY` can split a full page, and so need a record once the spares are used. The free bytes are then spread over all the pages, and one write cannot gather them. Paying for that in advance would double every large collection's room. Neither was built.

**Tests.** `TestTheLongestListOfEqualEntriesFitsOneWrite`, `TestALogOfEqualEntriesSlidesAndShrinksWithoutRoom`, `TestAHeadThatLacksSparesShrinksWithoutNewOnes`.

**Cost.** A list of equal entries now counts for as much room as any other of its size, and its head is up to twice as long.
