# 3106. A restored group spent by an old plan

**Who found it.** An independent check of the operator's tools.

**How it showed.** An allowance was cut after the last backup. A group that was restored went on granting the old one, and `status` said healthy.

**The cause.** Nothing compared the groups' plans.

**The mend.** Pongs and statuses have a hash of the plans. A router that meets a cluster levels each plan before its first use, until it has seen the hashes agree. An edge levels all plans once the hashes have differed for two seconds. See [3130](../3130-one-order-for-changes-of-plans.md).

**A wrong guess.** At first any equal hashes ended the doubt, and the first case still granted the old allowance. It restores within a second, so the sound group's last pong was from before the change.
Now only hashes count that came after the doubt began.

**What stays.** A router cannot see which plan a script will name, so scripts can use the old one until the repair. So can anybody while all groups with the new one are down.

**The tests.** `route.TestARestoredGroupSpendsByNoOldPlan`, `TestAnOldPlanThatCannotBeReplacedIsNotUsed`, `groups.TestARestoredGroupGetsTheChangesOfPlansThatItHasMissed`.

**The cost.** Nine bytes in a group's pong. A repair walks every group's table, from each edge. Neither was measured.
