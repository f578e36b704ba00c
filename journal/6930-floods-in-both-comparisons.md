# Floods in both comparisons

**Problem.** The histories of [entry 6200](6200-two-engines-one-history.md) have two plans, a few pages in a session, and seldom more than one segment in the index. Those that catch up by an update had no mass of holds at all.
So little of the rebuilt state machine was compared at a size where its trees are deep, its lists are a counter's own, or its caches replace anything.

| option | |
|---|---|
| Make every history larger. | A flooded one takes 7 s of processor time, and a usual one about a tenth of a second. |
| A test for each structure. | They have those, and none mixes a flood with scripts, splits, restarts and updates. |
| **Put floods between the usual commands, in four more histories of each comparison.** | Built. |

A flood is up to 3,000 holds, settles, keys, ids or spends under twelve plans, half of the time in long pipelines. Half of these worlds are off the heap.

## What it showed

No reply, event, listing or saved state differed: in 22 histories of two orders, 30 beside the engine before the rebuild, and four beside 0.3.

**The room in memory** differed in five histories, by 3 to 26 KB, and was always less than before. Each difference was a multiple of 64 bytes and under a page, as the unused room between the old nodes would be. Only admission reads that total, so these histories leave it out.
Seven stories filled a store of 64 MiB with thin trees, long ids among holes and the like. What each really took was within what it was charged; long ids came closest, with 28.5 of 28.9 MiB.

**A wait that is left.** A write looks for its own lapses by stepping between its tree and the shared list. Joint holds are in the tree alone, so each step can miss. With 200,000 of them, and as many holds of other keys between, one debit took 54 ms on a busy machine.
The old engine stepped through them too. A limit on the steps would let replicas differ, since each lists other holds. It is a [known issue](../docs/known-issues.md).
