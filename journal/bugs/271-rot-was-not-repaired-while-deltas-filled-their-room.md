# 271. Rot was not repaired while deltas filled their room

**How it showed.** A full store whose deltas had no room met rot. It gave its folder up and fetched the state from the others, and a lone replica stopped, although its memory was right. [Entry 118](../118-attacking-trimming-stripes-and-formats.md) left this.

**The cause.** A repair needs a cut, whose delta needs a merge to make room, and the merge could not get past the rot.

**The mend.** A merge that a delta waits for goes past a chunk that fails its checksum. It writes a section that fails too, so
the chunk stays as damaged as it was, and it claims no digest. While a repair is under way, deltas leave it two segments of room.
A repair that finds none tries again after the next cut.

**What is left.** A read that fails outright may succeed later. Passing that chunk would destroy a good copy, perhaps on a majority at once,
so the replica still opens its folder again. So it does if a file is gone. A lone replica [now waits instead](602-a-lone-replica-gave-its-memory-up.md).

**The tests.** `checkpoint.TestRotIsRepairedWhileDeltasFillTheirRoom` and `TestAMergeThatPassesRotLeavesItDamagedAndClaimsNoDigest`.
`TestEveryUseOfAFullStoreAtOnce` no longer allows a repair to fail.

**The cost.** During a repair in a full store, commands may wait for merges. Not measured.
