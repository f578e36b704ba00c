# 3708. A restored parent took its child for lost

**Who found it.** An independent check of the operator's tools.

**How it showed.** A parent was salvaged between the cede and the release. `split --child-lost` then exited with 0 though the child served, and a spent budget was granted again.

**The cause.** A restored parent has forgotten its child's addresses. The command looked for signs of life at each of none, and found none.

**The mend.** It then needs `--child-http`, and refuses if anything but a follower of the parent runs there.

**What stays.** Such a parent knows neither the child's name nor its peer addresses, so the next child cannot stop one that comes back. The command says so. To keep them in a backup would let a drill stop the real child.

**The test.** `groups.TestAParentThatIsRestoredInASplitDoesNotTakeItsChildForLost`.

**The cost.** One more flag in that case.
