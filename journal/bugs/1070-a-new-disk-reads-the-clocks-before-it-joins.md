# 1070. A new disk reads the clocks before it joins

**How it showed.** Found by the simulator, and left open by [1042](1042-a-new-disk-put-time-behind.md). A replica on a new disk joined, two others stopped, and time fell behind by a second and the whole stop, though every clock was right.

**The cause.** It could join before it had read the clocks of a majority of the others. Its time was then the last agreed one, and a bare majority goes by its earliest machine.

**The mend.** Entry 1042 looked for a way out once the two had stopped, where there is none. But a replica without a disk needs a majority of the others to choose its Join, so until then it is part of no majority, and may wait.
It now proposes its Join only once it has found the time, has read the clocks of a majority of the others that votes, and has saved in its label how its calendar stands to them (`MayJoin` in `beacon/time.go`).
The label is written even if there is no verdict on the calendar yet. That believes no more of it than the peers have borne out, and lets it measure a later stop.
A replica that may vote from its disk is never held back.

**Tests.** `sim.TestANewDiskThatHasReadFewClocksLosesNoTime` was expected to fail, and now passes. The two peers now stop when it has joined, where they stopped 150 ms after it had its incarnation, and it also reboots or runs on.
It fails with the bug planted, from `clocks.patch`. `sim.TestRightClocksLoseNoTime` now judges every run.

**The cost.** Such a replica joins later: by a write of its label, or by two or three seconds if its links take over a second or the clocks disagree. It does not join while it has working links, both ways, with fewer than a majority of the others,
where it could once have been let in by way of a third. If two others stop in that time, service stops, as it does with any three replicas away. No format or protocol changes.
A tester met that on real processes, with three replicas and one link that broke just after the disk was formatted. It is a known issue, and `sim.TestANewDiskJoinsThoughOneLinkIsBroken` is expected to fail.
In the simulator this mend only widens the gap: a link that breaks before the disk has its incarnation keeps it out without the mend too.
To let it join on one peer's clock would bring back this entry's bug, which is a wrong answer where this is a wait.
