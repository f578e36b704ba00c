# The close of a hold on very many long keys got OOM

**Found by** an independent check of [9002](9002-a-close-got-oom.md). It was the rest of K33, which is now left only before format 11.

**How it showed.** In a share without any margin, the close of a hold on 24 windows of 512 bytes got `OOM`, and the call was free. For a hold from before format 11, one long key could be enough.

**The cause.** A hold pays for what its close may make by the size of its record, and a record has at most 3 KB.

**The mend,** in format 11. A hold for which that is too little is marked as heavy, and counts for 160 draws that it does not have. So every new hold pays, and a close of an open hold asks nothing of its share. That covers older holds too: they have not paid, but no more of them can be opened.

| where to keep the mark | why not |
|---|---|
| In sizes beyond the largest record | That was the first guess. A hold with a long name already fills the table's largest entry. |
| In the byte that counts the budgets | It has 63 free values, and 65 are needed. |
| **In a bit of the retention that no number of hours reaches** | It fits, but is one bit. So all heavy holds pay for the heaviest. |

**What it costs.** A hold on over 9 KB of keys takes 22 KB more. If it lapses while its limits count it, its name stays up to an hour longer.
A tenant's closes could pass its share by three times what its holds take. That is now about six times if they name plans for long keys which the holds did not, since such a close would otherwise be refused. Holds that were hoarded before the activation can pass it by more, once. The store's own bound applies to all of them.

**Tests.** `quota.TestACloseNeedsNoRoomForVeryManyLongKeys`, `TestAHoldFromBeforeFormat11IsClosedWithoutRoom`, `TestAHoldPaysForAThirdOfAllThatItsCloseMayMake`, and `TestHoardedHoldsAreNotClosedIntoManyShares`, which now has heavy holds too.
