# A restore from before a first split granted the same money twice

**Who found it.** It was a known assumption. An independent check that followed up earlier leads showed it on real processes.

**How it showed.** A cluster was restored from a backup from before its first split, with no flag and no warning, while its child ran on. A customer spent 1,000 in the child, and again through an edge with the old addresses.

**The cause.** `restore` asked for `--beside` or `--whole-store` only if the backup was a group's. `promote` never asked, although a follower can miss a split.

**The mend.** Both always ask. [No program can tell](4308-three-limits-of-groups.md) such a backup from one of a cluster that was never split, so the tool refuses and says what it needs.

**What else was considered.** Neither was built.

- A child that keeps calling its parent's addresses stops a restored parent only if it can reach it, and only after that may have answered.
- A note of the split on the parent's machines is gone in the disasters that a restore is for.

**The cost.** Every script that restores or promotes a plain cluster needs one more flag, and fails with that advice until it has it. So do the project's own tests, and the scripts that showed other bugs of `restore`: `TALLYHOUSE_WHOLE_STORE=true` gives it to them.
An untrue `--whole-store` still does the harm, and stays an assumption.

**The tests.** `TestABackupFromBeforeAFirstSplitIsNotRestoredUnasked`, `TestAStandbyThatHasMissedASplitIsPromotedBesideTheChild`.
