# 4306. A restore dropped the newer plan

**Who found it.** An independent check of the operator's tools. It was never released.

**How it showed.** Two groups' standbys were promoted, the second `--beside` the first. Only the second had the last change of a plan, and that was lost.

**The cause.** `--beside` replaced all plans by the other group's.

**The mend.** The higher version of each stays. A backup from before a first split, or one that is rewound, still takes all of the other's: the first has no records of deletions, and the second has versions from the future.

**The test.** `groups.TestARestoredGroupKeepsThePlansThatItsNeighbourHasMissed`.

**The cost.** None.

**A smaller find of the same check.** `promote --beside` refused a standby that had missed an activation, and named a flag that it lacks. It now takes the newest format if a group beside it has that.
