# 4304. A rewind let an older plan win

**Who found it.** An independent check of the operator's tools. It was never released.

**How it showed.** One group was restored with `--rewind` and `--beside`. Later another's standby was promoted with an older plan, and the repair gave that to every group.

**The cause.** [A rewind lowers versions](4004-a-rewind-left-plans-versions-in-the-future.md), and did so also for the plans that it had just taken from a running group.

**The mend.** Those keep their versions.

**The test.** `groups.TestARewindKeepsTheVersionsOfPlansThatComeFromBeside`.

**The cost.** None.
