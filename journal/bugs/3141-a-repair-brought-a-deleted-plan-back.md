# 3141. A repair brought a deleted plan back

**Who found it.** An independent check of the mends of groups.

**How it showed.** A plan was deleted before a first split. The parent was restored from an older backup with `--beside`, and the repair gave the plan to the child.

**The cause.** A cluster that is no group leaves no record of a deletion.

**The mend.** `--beside` takes the plans from the child's backup, which is newer.

**The tests.** `groups.TestAParentIsRestoredFromBeforeItsSplitBesideItsChild`.

**The cost.** That backup is read whole.
