# 660. A repair waited for room that nobody made

**How it showed.** One seed [with weak hashes](491-a-collision-by-chance-did-harm.md) saved no common checkpoint. One replica had found rot, and for nine minutes
it copied the same chunk, asked for a barrier, cut, and gave up. It never merged again, and the rot stayed on its disk.

**The cause.** The hashes had no part in it, except that they made a chunk large. A repair that finds no room relies on the next delta to wait for a merge. That delta
asked for room for itself and two segments, and the chunk was as large as eight. With room for two but not for eight, the delta never waited, and no other merge begins during a repair.
More writes would have ended it, by filling the deltas' room. In a real store it takes a [crowded chunk](492-tenants-together-filled-a-chunk-for-all.md) or large values under small bounds, rot, and few writes.

**The mend.** The scrub remembers how large the image was that found no room, and the next delta asks for that (`checkpoint/scrub.go`).
With that change alone, the seed passes in the code in which it failed.

**The test.** `checkpoint.TestALargeChunkIsRepairedInAnIdleStore`, which does not depend on a seed. It has a planted bug in `saving.patch`.

**The cost.** None.
