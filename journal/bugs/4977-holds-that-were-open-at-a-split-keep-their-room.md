# 4977: Holds that were open at a split keep their room

**Found by** an independent check of recorded requests. **It is open.**

**How it showed.** A tenant had 389 holds open at a split, each with a window of 30 days. All were closed in the child. After a flush and two purges the parent still counted 130,667 of the tenant's 131,072 bytes.

**Cause.** A hold's record has no slot, so both sides keep it. [3706](3706-what-a-parent-kept-of-its-childs.md) made the side without its keys treat it as absent, but nothing removes it.

**Two mends were read through, and not built.**

| mend | against it |
|---|---|
| The sweeper and the merges drop such a record. | Replicas sweep at different times. A commit's facts and a lapse still read the record itself, so the replicas could come to differ. That is worse than the bug. |
| List it again, so that a purge finds it. | A listing would show a name that is free, and the room would still not return by itself. |

**Test.** `TestAHoldThatWasOpenAtASplitLeavesNothingInTheParent` is expected to fail.
