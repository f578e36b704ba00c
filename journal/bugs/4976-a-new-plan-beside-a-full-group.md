# 4976: A new plan beside a full group stopped scripts in every group

**Found by** an independent check of recorded requests.

**How it showed.** Group 1 was full, and an admin added a plan. That got `UNKNOWN` at every try. The groups' plans then differed, so each edge that started refused every script that uses a plan.

**Cause.** Group 0 had stored the plan, and group 1 took its copy for a new key.

**Mend.** A copy uses the margin for growth, as the change of a plan does. Only admins make plans, and group 0 must have room for each.

**What is left.** A group that has used up that margin too still refuses the copy, until keys are deleted or its bounds are raised.

**Test.** `TestAFullGroupTakesTheCopyOfANewPlan`.
