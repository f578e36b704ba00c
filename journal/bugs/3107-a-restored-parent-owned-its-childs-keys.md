# 3107. A restored parent owned its child's keys

**Who found it.** Two independent checks, of groups and of the operator's tools.

**How it showed.** A group was restored from a backup older than its split, while the child ran on. Edges listed books twice, and one granted a budget that the child had at 0.

**The cause.** Edges took any older claim for that of a replica which has yet to hear of the split. And no tool could take the slots off the restored group.

**The mend.** A claim gives way only to a descendant of its own cluster, and a restored cluster has another name. So every edge that lists the child, or has met it, refuses the overlap.
`restore --beside` takes a backup of the running child, and leaves its slots to it.

**What stays.** An edge that starts later, with a list that lacks the child, still serves the stale keys. Nobody whom it can ask knows of the split, and `restore` cannot tell this case from the restore of a whole store.
Two ways were considered, and not built. The child could keep calling its parent's addresses, which fails when it is cut off or the parent has moved.
Edges could record each split in the other groups, which needs such a group, and a way to take that back when the child is lost too. `route.TestANewEdgeWithAnOldListServesNoKeyOfAForgottenChild` shows it.

**The tests.** `route.TestAParentThatIsRestoredFromBeforeItsSplitOverlapsItsChild`, `groups.TestAParentIsRestoredFromBeforeItsSplitBesideItsChild`.

**The cost.** Such a restore without `--beside` stops those edges, where it gave some wrong answers.
