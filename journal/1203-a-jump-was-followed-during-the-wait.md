# 1203. A jump was followed during the wait

**How it showed.** Found by a tester, on real processes. All five machines rebooted, and three ran for 8 s while they waited for the rest. Their clocks then jumped forward, and an hour of keys ended. It was a regression, from [1154](1154-one-broken-link-hid-an-empty-folder.md).

**The cause.** A calendar may jump until its replica has found the time, since a time service may still be setting it. That used to take two seconds among a majority. Since 1154 it takes until after the Join, which can be hours.

**The mend.** Jumps are held back from the moment when the time would have been found, had no anchor been awaited (`Booted` in `clock/clock.go`).

**The test.** `sim.TestAJumpIsNotFollowedWhileAnAnchorIsAwaited` failed without the mend, and its bug is planted in `clocks.patch`.

**The cost.** None beyond what held before 1154: a clock that is set right in that wait is approached, and not followed.

## What is left

The tester found two more ways in which an empty folder fails to hold back rebooted clocks. Both are older than 1154, and are in the known issue. No mend has been tried for either.

- It tells its time only once it hears a majority of the others vote. With three replicas, or with one of five down, one broken link prevents that. A vacancy would have to carry the time, which changes the protocol. `sim.TestAnAnchorWithoutAFolderThatHearsNoMajority` is expected to fail.
- A replica that was founded and has never run has no agreed time, so it takes its cluster for new, and awaits no anchor. That has been shown only on real processes, and has no test.
