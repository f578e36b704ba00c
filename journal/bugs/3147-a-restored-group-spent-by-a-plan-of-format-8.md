# 3147. A restored group spent by a plan of format 8

**Who found it.** An independent check of the mends of groups.

**How it showed.** For a plan that was last set before format 9, a restored group still granted the backup's allowance.

**The cause.** Copies without a version have no order, and the router let commands use any.

**The mend.** A router that finds them different refuses the plan's commands, until it is set again.

**The tests.** `route.TestCopiesThatDifferAndHaveNoVersionsAreNotUsed`.

**The cost.** Plans that came apart in 0.2 must be set again before format 9 is activated, or their spends can fail.
