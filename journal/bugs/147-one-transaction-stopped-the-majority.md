# 147. One transaction stopped the majority

**How it showed.** A tenant repeated one `MULTI` on its own key, with a script that opened and dropped holds. Three replicas of five panicked within about ten seconds.

**The cause.** Dropping a set of holds moved its key's time on by a nanosecond, so that no later set got its generation. A script could walk the key past an expiry in the middle of a command. A read in the draft then met a deadline and appended nothing, the commit carried a malformed reply, and the proposer's assertion stopped the replica. The edge sent the command to the next.

**The mend.** A command's time is chosen before it runs and never moves. A command that may remove a key runs a nanosecond after its last write, which keeps generations apart, and holds that one command opens and drops are removed at once. Other writes take no step: none is needed, and deadlines stay whole. The runner validates each commit and recovers from a panic in a draft, and the intake validates before the log. [The panics](../../docs/internals/panics.md) are listed.

**The test.** `script.TestTimeStandsStillInAScriptThatDropsHolds`, `quota.TestADroppedHoldNeverJoinsALaterSet`, `script.TestAnInvalidCommitFailsItsCommand`, `sim.TestAnInvalidCommandStopsNoReplica` and `script.FuzzInstants`.

**The cost.** A proposer validates each command once more. Not measured.

**The attack.** Somebody else fuzzed the instants again, ran commands on values that a draft had already let go, and tried to drive a key's time ahead with transactions of 480 scripts through three replicas and an edge. Nothing panicked, and the key's time stayed with the clocks.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
