# 3105. Two changes of a plan left the groups apart

**Who found it.** Two independent checks, of groups and of metering.

**How it showed.** Two admins set one plan at once. Both got `OK`, and in a quarter of the tries the groups kept different plans for good.

**The cause.** Each group was sent the command by itself, and kept whichever came last there.

**The mend.** In format 9 group 0 orders the changes and gives each a version, and the others keep the highest: see [3130](../3130-one-order-for-changes-of-plans.md). In any format `status` reports a difference.

**The tests.** `groups.TestChangesOfAPlanAtOnceLeaveTheGroupsAlike`, `sim.TestPlansAndIDsInSplits`, `route.TestARetryOfAnEarlierChangeUndoesNoLaterOne`.

**The cost.** A change takes four round trips in place of one. The time was not measured.
