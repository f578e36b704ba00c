# 1051. A reserve takes its date along

**How it showed.** A `TH.RESERVE` waited in an edge that was frozen with its clocks, and left before the first pong had shown the freeze. It opened a settled hold again. Found by a tester, on real processes: see [947](947-a-reserve-outwaited-a-freeze.md).

**The cause.** The edge judged the wait, and it cannot know of a freeze until it is told. To ask before each reserve would only narrow that, since the freeze can come after the answer.

**The mend.** The replica judges. A pack that may reserve carries the earliest time at which it can have come to the first edge or Go client, in a new kind of frame. An edge passes on its Go clients' dates.
So the five seconds now also cover resends, the network, and the replica's socket. Dates are rounded down to 100 ms, and each has a pack of its own, so an old reserve gets no fresh one refused.
A client whose command is refused as held up asks for the time at once, so that its retry is dated right.

**The tests.** `session.TestEveryCopyOfAReserveCarriesTheDateOfItsArrival`, `native.TestAPacksDateReachesTheBackend` and `sim.TestAReplicaJudgesAReserveByTheDateThatComesWithIt`, with planted bugs in `repeats.patch`.
They replace a test that was expected to fail, which wanted the edge to keep the reserve back. The simulator's edges send the date too.

**The cost.** The native protocol has version 3. With an end that speaks only 2, no date is sent, and the server goes by its socket. The log's format is unchanged.
Reserves that are sent in the first round trip after a freeze of five seconds get `TRYAGAIN`. One whose reply is lost can no longer fetch it after five seconds, and gets `UNKNOWN`. Speed was not measured.
