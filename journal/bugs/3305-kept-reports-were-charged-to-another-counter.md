# 3305. Kept reports were charged to another counter or plan

**Found by** an independent check of the front ends.

**How it showed.** An account reported 3,000 for chat and 7 for images in one outage. Afterwards images had paid 3,007. With the guide's rule, prepaid credit paid 14,905 where 5 was right. No loss was counted.

**The cause.** Reports were summed by the budget's key and the number of its sources. That key has neither the sources' names nor the entry that names the plan, and a sum took the sources of its latest report.

**The mend.** They are summed by `target`, which has every counter and plan. The log of a lost report now names those too.

**The test** is `TestKeptReportsAreChargedToTheirOwnCountersUnderTheirOwnPlans`.

**The cost.** An account takes room in the backlog for each plan that it names.
