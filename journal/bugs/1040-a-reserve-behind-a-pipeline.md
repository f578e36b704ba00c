# 1040. A reserve behind a pipeline opened a settled hold

**How it showed.** A replica or an edge was paused for seven seconds, with a thousand additions and a `TH.RESERVE` in one socket. A retry was granted elsewhere, and settled.
After the pause the first try opened the hold again, and a balance of 90 fell to 30. With a hundred ahead of it, a deadline or an id, it did not. A lone reserve does the same after `TH.DEADLINE 0`.
Found by testers, on real processes, in attacks on [851](851-long-deadlines-outlived-other-limits.md) and [947](947-a-reserve-outwaited-a-freeze.md).

**The cause.** Such a connection is taken for a loader, and a loader's commands are not refused for their wait. The documents admitted that only of declared patience.

**The mend.** A queue refuses every reserve that has waited for five seconds, whoever sent it.

**The test.** `session.TestAReserveInADeepPipelineDoesNotOutwaitItsRetry`, which was expected to fail. It gives an edge's queue the terms of such a connection, and uses no socket.

**The cost.** A loader's reserves can now be refused, as [its ids](683-loaders-of-ids-are-refused.md) can, and that known issue says so. Keeping both promises would take a memory of settled holds.

**The attack.** A tester found that a loader's `SET` of "All rights reserved" was now refused too, since the word alone was looked for. It now takes the command's whole name: `command.TestACallMayReserveOnlyIfItNamesTheCommand`.

**What is left.** Another tester found on real processes that one `PING` behind the reserve makes it look fresh, since the kernel dates a socket's input by its last packet. An id carries that doubt, and a reserve does not.
The front ends could refuse one whose socket has not been seen empty for five seconds; that has not been built. `faults.TestAStrandedReserveDoesNotRunThoughMoreIsSentBehindIt` is expected to fail.
