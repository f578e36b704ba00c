# 3707. A repair of plans stopped at the first group that was down

**Who found it.** An independent check of the mends of groups.

**How it showed.** Group 2 lacked a plan that group 1 had, and did not get it while group 0 was down.

**The cause.** The edge listed the plans with the store's cursor, which goes through the groups in order.

**The mend.** It lists each group's by itself, and levels all the names that it gets.

**The test.** `groups.TestPlansAreRepairedWhileTheFirstGroupIsDown`.

**The cost.** The edge holds all the names meanwhile.
