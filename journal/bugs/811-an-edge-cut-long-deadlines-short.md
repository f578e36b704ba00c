# 811. An edge cut long deadlines short

**How it showed.** With two of three replicas killed, a command after `TH.DEADLINE 20000` got `CLUSTERDOWN` from the edge when the outage was five seconds old,
and at once after that. The replica that was left kept it for twenty. The page on overload says that both wait, and that a stall fails only those whose deadlines pass (P58).

**The cause.** `session.Client.Submit` cuts the caller's timeout to the time after which a command that was sent is given up.

**The mend.** A deadline is cut only to a minute, which is the most that RESP and HTTP can name. A command that was sent is given more time whenever all its copies have been refused for an outage.
One that may have run still gets `UNKNOWN` after five seconds.

**Tests.** `faults.TestAnEdgeKeepsALongDeadline`, which was expected to fail, and `session.TestALongDeadlineIsKeptInAnOutage`.

**The cost.** In an outage, a Go client's call now waits until its context's deadline, for up to a minute, where it failed after five seconds. A `TH.ONCE` that has waited for over five seconds is still [refused](683-loaders-of-ids-are-refused.md), once there is a majority again.

**Who found it.** An independent check of the promises, on real processes.
