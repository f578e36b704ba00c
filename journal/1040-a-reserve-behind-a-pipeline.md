# 1040. A reserve behind a pipeline opened a settled hold

**How it showed.** A replica or an edge was paused for seven seconds, with a thousand additions and a `TH.RESERVE` in one socket. A retry was granted elsewhere, and settled.
After the pause the first try opened the hold again, and a balance of 90 fell to 30. With a hundred ahead of it, a deadline or an id, it did not. A lone reserve does the same after `TH.DEADLINE 0`.
Found by testers, on real processes, in attacks on [851](851-long-deadlines-outlived-other-limits.md) and [947](947-a-reserve-outwaited-a-freeze.md).

**The cause.** Such a connection is taken for a loader, and a loader's commands are not refused for their wait. The documents admitted that only of declared patience.

**It is open.** No mend was built. To refuse every reserve that has waited for five seconds would break the promise that a loader is never refused, as `TH.ONCE` already does.
A mend that keeps both must remember the holds that were settled.

**The test.** `session.TestAReserveInADeepPipelineDoesNotOutwaitItsRetry` is expected to fail. It gives an edge's queue the terms of such a connection, and uses no socket.
