# Every clock jumped forward

**How it showed.** Machines share a time service, so they go wrong together. When a majority's clocks jumped
forward, the cluster's time followed, and whatever was due in between ended for good.

**The cause.** Calendars were believed, though each process has a steady clock that shows a jump for what it is.

**The mend.** `clock.Calendar` holds back a calendar that jumps beyond both its own past and
the cluster's time, and approaches it 1% fast. That mirrors what a jump back already did. Each process does it
alone, so there is no new message and no new command.

Some jumps are right. A small one is absorbed by itself, at a second in a hundred. For a large one the operator
restarts the replicas in turn, since a new process has no past to compare with. A Linux host that was
suspended says for how long, by `CLOCK_BOOTTIME`, and that much is believed at once. A virtual machine that was
paused from outside may not know, and then needs the restart. Holding back is the safe error: it can be undone.

**What cannot be mended.** If a majority *starts* with clocks that are ahead, each replica has the same disk and
sees the same clocks as after a stop of that length, when keys must end. So a majority of restarts, for whatever
reason, accepts a jump. That is a known issue.

**Tests.** `clock.TestACalendarIsNotFollowedThroughAJump`, `beacon.TestAJumpOfEveryClockIsNotFollowed` and
`server.TestAJumpOfEveryClockEndsNoKey`. Tests that need the cluster's time to be ahead now restart replicas to
get there. No real suspension was tried.

**The cost.** After a jump that was right, time is behind until the restarts: `TIME`, `EXPIREAT` and the starts
of windows are out by the jump, and older keys live longer by it. Keys made meanwhile end early by as much when
it is accepted, and so do those made while the clocks were behind. The README lists that, and
`beacon.TestAKeyFromWhileARightJumpIsHeldLivesItsTime` is expected to fail. Rates are 1% fast while a jump is held. Off Linux, a laptop's sleep counts as such a jump.

**The attack.** Jumps of under a second [were followed](332-small-jumps-were-followed.md), which is mended. By reading only: after a resume, an edge's
time lags until its next pong. Its session may be refused and begin anew, and a `TH.ONCE` may get `TRYAGAIN`, but neither runs twice. A paused machine in a bare
majority holds time back as a slow clock does, and setting that clock right is a jump like any other. The README now says both.

**Since then,** a restart [no longer accepts a jump](470-a-restart-accepted-a-jump.md).
