# 3716. Two leads of the operator's tools

**Who found them.** An independent check of the operator's tools.

**`TH.LIST PLANS` showed each plan once for each group,** since it went through them all, as any listing does. To end after group 0 was built and taken back: an independent check showed that `TH.PURGE PLANS` then missed a plan that format 8 had left in another group. A repeated name does less harm, and the page on groups now says so.

**A standby that had missed a split could not be promoted** without owning its child's slots. To restore it instead fences nobody. `promote` now takes `--beside`, which also gives it the present plans.
It does not insist on that, as [`restore` does](3700-a-groups-restore-asks-the-others.md): in a lost region no group runs, and `promote` says how old its state is.
`groups.TestAStandbyThatHasMissedASplitIsPromotedBesideTheChild` shows it.

**The cost.** None that was measured.
