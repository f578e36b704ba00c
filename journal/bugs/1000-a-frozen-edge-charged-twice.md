# 1000. A frozen edge charged twice

**How it showed.** Found by a tester, on real processes, in an attack on [822](822-a-frozen-machine-asks-for-the-time.md). A `TH.ONCE` with an id of one second waited in an edge, which was then frozen with its clocks for 1.6 s.
The gateway repeated it elsewhere, and was charged. After the thaw the first try ran too. The Go client has the same code.

**The cause.** An edge dated a try when it left the queue, by the newest pong less the wait that its own clock had seen. The first pong after the thaw thus moved every waiting try on by the whole freeze.

A review of the code found its twin in the replica. That doubts what came before a leap of the time, but went by when a try was read, and not by when it had reached its socket.

**The mend.** An edge remembers what it took the time to be over the last ten seconds, and dates a try by what it knew when that came (`session/dates.go`).
If the time has leapt since, the try may have come on either side of the freeze. It goes on with that doubt, and [is refused](860-an-id-outlived-its-end.md) only if its id ended in between.
A gain of up to 30 ms is jitter, which neither moves a date nor casts doubt on it. Both the edge and the replica now count from the earliest moment at which a try can have reached its socket (`Command.Lead`).

**Tests.** `session.TestATryThatWaitsThroughAFreezeIsNotDatedAfterIt` and the others in `dates_test.go`, and `sim.TestATryThatLayInItsSocketThroughAFreezeIsNoNewCommand`. The planted bugs are in `repeats.patch`.
The tester's case charged twice in three rounds of four, and now in none.

**The cost.** After a freeze of five seconds, every try that was waiting gets `TRYAGAIN`. Commands that went as one with a refused try go again, and some can then miss their deadline. An edge that is frozen before it has ever heard the time has [nothing to compare](1010-an-edge-was-frozen-before-it-knew-the-time.md) its first pong with. Speed was not measured.
