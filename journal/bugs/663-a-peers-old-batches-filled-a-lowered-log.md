# 663. A peer's old batches filled a lowered log

**How it showed.** All replicas crashed under load, and two of three were started with a far lower `--max-disk`. They never answered. It first showed as a rehearsal in
`TestABoundCanBeLoweredAfterACrashUnderLoad`, once [lanes were charged more exactly](661-a-lane-passed-its-part-by-its-last-command.md) and so held more.

**The cause.** A replica [borrows a larger log](273-a-lowered-bound-wedged-a-replica-after-a-crash.md) only for what it finds unsettled at its own start. One of the two found nothing, and shrank.
Then it took its peer's batches until they and their restatement filled the log. Without room it could not vote, and without its vote nothing settled. Another start did not help, since the log was now inside its bound.

**The mend.** A replica also borrows if it has not joined, unsettled batches take over a quarter of its log, and it has had no room for a while though nothing is being saved (`replica/outgrown.go`). It may do so again if that is not enough.

**The test.** `sim.TestABareMajorityStartsWithALoweredBoundAfterACrash`, with a planted bug in `saving.patch`. Of twelve such crashes two stayed down before, and of 24 none does now.

**The cost.** Until it has joined, such a replica's folder can pass the new bound again.
So it has since been made to [stop instead](900-lowered-bounds-were-passed.md), and borrows nothing.

**The attack.** Somebody else repeated such crashes with bounds that nobody had lowered. Among equal bounds, none of four borrowed. Beside peers with 256 times its bound, a full replica did in two of 14, and passed its bound by up to 1 MiB.
With no crash at all, [such a majority could stop](795-a-large-replica-filled-a-small-ones-log.md). That entry's mend is for both.

Borrowing also got a log out of a heap of Joins, and so hid a planted bug from `TestStartsThatEndBeforeAnyoneVotesLeaveNoJoins`. Without borrowing, it shows again.
