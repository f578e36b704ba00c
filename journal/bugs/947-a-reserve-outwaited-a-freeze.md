# 947. A reserve outwaited a freeze

**How it showed.** A `TH.RESERVE` waited behind a write, and its replica or edge was frozen with its clocks for seven seconds. A retry was granted elsewhere, and settled. After the thaw the first try opened the hold again.
Found by a tester, on real processes, in an attack on [entry 1000](1000-a-frozen-edge-charged-twice.md).

**The cause.** A reserve has no date. Its wait is judged by the steady clock, which had stood still.

**The mend.** What the cluster's time has leapt by counts as waiting (`admit.Command.ReservesLate`). In the tester's case a replica then refused all eight tries.

**Where that failed.** The same check in an edge refused only eight of sixteen. A replica asks a majority for the time before it proposes such a command. An edge does not, and the reply for which a reserve waits can come before the first pong.
To close that, a reserve needs a date in the log, or an edge must ask before it sends one that has waited. Neither was built.

**The tests.** `sim.TestAReserveThatWaitedThroughALongFreezeDoesNotRun` and `session.TestAReserveThatWaitsThroughALongFreezeIsNotSent`, with a planted bug in `repeats.patch`. `TestAReserveThatHasWaitedDoesNotLeaveBeforeAFreezeIsKnown` is expected to fail.

**The cost.** After such a freeze every waiting reserve gets `TRYAGAIN`, even a patient loader's. No format changed. Speed was not measured.
