# A restored group used old plans while the other was silent

**Who found it.** An independent check of the mends of the request path. Version 0.4 had it too.

**How it showed.** One of two groups was restored with an old allowance of 100. The other had the acknowledged one of 5, and was paused. 8 of 8 spends and charges over 5 were granted.

**The cause.** A group that did not answer only counted as lacking the plan itself, though it might have the newest copy. Scripts had the same hole, since the hashes of groups that are down were left out.

**The mend.** A restored or promoted group uses a plan only after a comparison with all groups, or with one that has no old plans (`needsWitness` in `route/repair.go`). Otherwise the command gets `TRYAGAIN`, and its scripts may use no plan.

**The cost.** A router that has never seen such a group agree with the others refuses its plans and accounts while the groups that could vouch for it are down. If every group stems from a restore, a router that starts during any group's outage refuses them in all groups. The child of a split counts as restored for a router that is given its address.

**What is left.** Before format 11 a group cannot say that it is a copy, so the rule holds only where the router has seen it replace another. To apply it to all would stop every new edge beside one silent group.
And an original group counts as a witness although it may have been founded anew. So with three groups, one new, one restored and one silent, an old plan can still be used. Both are K141.

**Tests.** `route.TestARestoredGroupUsesNoPlanThatOnlySilentGroupsCouldCorrect` and `TestOneSoundGroupIsEnoughToCorrectARestoredOne`. On real processes 0 of 8 are now granted.
