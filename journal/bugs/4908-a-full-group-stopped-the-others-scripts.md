# 4908. A full group stopped the others' scripts

**Found by** an independent check of [4976](4976-a-new-plan-beside-a-full-group.md), as what that had left.

**How it showed.** A group had used up its margin for growth, and refused the copy of a new plan. An edge that started then refused scripts that use a plan in every group, with no end.

**Cause.** A new router trusts a group's plans only once all hashes have agreed, and these never could.

**Mend.** It also trusts each group that a whole repair has left with the newest copy of every plan. That needs every group's list and every copy to have been read, and no group to have changed meanwhile.

**Test.** `route.TestARepairThatAFullGroupRefusesLetsTheOthersScriptsUsePlans`. The edge's part was run only in the case that showed it, on real processes. **Cost.** None.

**What stays.** The full group's own scripts are refused until it has room, and all groups' are for the two seconds before the repair ([4905](4905-tests-for-what-had-none.md)). The admin gets `UNKNOWN`, rightly, since the plan is in force in the other groups.
