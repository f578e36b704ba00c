# 1030. A try went round a silent replica

**How it showed.** Found by a tester, on real processes, who attacked [1002](1002-a-thawed-edge-revived-an-id.md). An edge was frozen with its clocks for two seconds, and replicas were paused meanwhile.
A new use of an id that had ended in the freeze went first to a paused one. It got the first reply from another, and charged nothing.

**The cause.** A link shows a leap once, and only the tries that it had been given by then were marked. This one came to it later, as a hedge, with its old date.

**The mend.** A leap on any link is noted on every try in flight that was dated before it. Such a try gets `UNKNOWN` unless its first link has borne out its date by the time of the reply (`mayBeMisdated` in `session/dates.go`).
To mark them all at once would be simpler, but would take the reply from a try that left before the freeze, and whose pong is merely unread.

**Tests.** `session.TestATryThatGoesRoundASilentReplicaAfterAFreezeGetsNoReplyOfAnEndedID`, with a planted bug in `repeats.patch`. The tester's case gave the old reply in six rounds of eight, and now in none of eight.

**The cost.** A try that went to a silent replica just before a freeze gets `UNKNOWN` too, since nothing tells it from one just after. No protocol changes.
