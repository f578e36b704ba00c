# 1002. A thawed edge revived an id

**How it showed.** Found by a tester, on real processes, together with [1000](1000-a-frozen-edge-charged-twice.md). An edge was frozen with its clocks for two seconds.
A new use of an id that had ended meanwhile was sent just after the thaw. It got the first reply, and charged nothing.

**The cause.** The edge dated it by the time from before the freeze, and it left before the next pong, which could be a second away.

**The mend.** A ping goes ahead of each pack that has an id, on the same connection, so its pong is back before the replies. If that shows that the time has leapt, those tries get `UNKNOWN` (`session/dates.go`).
That is true whether they ran or not, and a retry has the right date. The date itself cannot be corrected, since all copies of a numbered command must be alike.
To keep each try until the pong, as a replica [does](822-a-frozen-machine-asks-for-the-time.md), would have cost every one a round trip.

A gain is no leap if the last pong's delay explains it, with 30 ms of jitter and a tenth of the time since then for drift. Each replica is compared only with itself, so a lasting difference between two is none either.
For that the client now remembers when each unanswered ping was sent.

The first form said `UNKNOWN` to every try in flight. A review of the code found the harm: a caller that was frozen with its Go client would have retried after its id's end, and been charged twice.
A try whose own ping was answered before the freeze now keeps its reply.

This mend had [a hole](1030-a-try-went-round-a-silent-replica.md) and caused [a regression](1031-an-edges-time-went-to-and-fro.md).

**What is left.** The client learns nothing from a freeze within that allowance, which is up to 130 ms if it is idle, or before its first ping on a connection is answered, or from a server that was frozen too.
And a script is taken to have an id only if `.ONCE` is in its text or arguments. `session.TestAnEndedIDIsNotFoundAfterAShortFreeze` is expected to fail.

**Tests.** `session.TestATryJustAfterAFreezeGetsNoReplyOfAnEndedID`, and those after it in `dates_test.go`. The planted bugs are in `repeats.patch`. The tester's case gave the old reply in four rounds of four, and now in none.

**The cost.** The tries that a client sends in the first round trip after a thaw get `UNKNOWN`, even those with a new id, and so do the commands that went as one with them. So do tries that it sends as the cluster's own time leaps.
Each pack with an id has a ping and a pong more, and nothing waits for them. Speed was not measured. No protocol changes.

**Since then,** a mend of what was left [has failed](1074-what-is-left-of-the-clocks.md#a-short-freeze-of-an-edge).
