# 4011: A full store refused to move a member

**Found by** the check of full stores, while trimming was being mended.

**How it showed.** In a share that had used its margin, `ZADD` with a new score got `OOM` on a set of over 12 KiB.

**Cause.** The member splits a full page, and leaves a gap in another. Two splits use up the set's spare records, though it has no more bytes.

**Mend.** A command whose commit got `OOM` already ran again without its tombstones. That run now also packs the shortest row of pages that fit in one fewer. It is the draft's own choice, so it holds in format 8 too.

| entries of 16 bytes, in full pages | 2,000 moves with no room |
|---|---|
| 2,000, 2,800, 4,000, 5,000 and 8,000 | all succeed |
| 20,000 | the 399th is refused |

**What remains.** In a larger set that was built in order, the spare room spreads over more pages than one commit can write.
An independent check found a second case: with members of 300 to 3,050 bytes, some orders need more pages however they are packed. 30 of 1,000 moves were refused.

| other option, not built | why not |
|---|---|
| Pack whenever the spares are used up | A script that moves members of several sets could pass the size of a commit, in a store with plenty of room. |
| One spare for every eight pages | Every long log would count an eighth more. Those that 0.2 stored would ask for that room as they slide, and get `OOM` where they get none today. |

**Tests.** `TestMembersOfASortedSetMoveInAShareThatHasUsedItsMargin`, on real processes. `TestMovingAnEntryOfALargeCollectionNeedsNoRoom` now makes the second run itself, and also compares the entries. Its twin of 20,000 entries is expected to fail.

**Cost.** Only a command that would have got `OOM` pays: a second run, and up to 51 KiB of log. Not timed.
