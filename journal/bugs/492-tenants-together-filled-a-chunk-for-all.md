# 492. Tenants together filled a chunk for all

**How it showed.** Five tenants that knew which names share a chunk each took as much of it as [one may](351-one-tenant-could-fill-a-chunk-for-all.md). A sixth, with an empty share, then got `OOM` for every new name that fell there.

**The cause.** The chunk's last limit refused everybody alike.

**The mend.** Each tenant has a part of every chunk kept for it, which no limit of the chunk overrides (`quota/crowd.go`). It is three times its share's even part, and an equal part of as much again. Those parts add up to a
quarter of the limit, however many tenants there are. A proposer grants a fifth of what is left of one, and counts what it has granted in this era and the last, since that may not be applied yet.
So that a chunk can become no larger than before, the limit went from 32 times its even share to 24. That is still three times what `SCAN` lets a client reach.

**What is left.** A value that is larger than that fifth is judged by the chunk's limits alone. No rule of admission can end this. A thousand tenants may each put a largest value in one chunk, which is 48 MB, and nothing tells the
last of them from an innocent one. So under small bounds somebody must be refused, or the chunk must be folded in pieces, which [needs another catalog](155-a-cursor-showed-where-the-index-split.md#if-a-client-tells-chunks-apart-all-the-same).
The README lists it.

**The tests.** `quota.TestTenantsThatCrowdAChunkTogetherHurtOnlyThemselves`, which used to be expected to fail, and `TestWhatIsKeptForTenantsLeavesAChunkSmall`.

**The cost.** Nothing while no chunk is crowded. Whoever crowds one is stopped a quarter sooner.

**The attack.** Somebody else read the grants and the tests, and found no way past the chunk's limit. A crowded chunk could [stall a repair](660-a-repair-waited-for-room-that-nobody-made.md).
