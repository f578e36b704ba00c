# 811. An edge cut long deadlines short

**How it showed.** With two of three replicas killed, a command after `TH.DEADLINE 20000` got `CLUSTERDOWN` from the edge when the outage was five seconds old,
and at once after that. The replica that was left kept it for twenty. The page on overload says that both wait, and that a stall fails only those whose deadlines pass (P58).

**The cause.** `session.Client.Submit` cuts the caller's timeout to the time after which a command that was sent is given up.

**It is open.** The refusal is true: the command did not run. `faults.TestAnEdgeKeepsALongDeadline` shows it, and is expected to fail.

**Who found it.** An independent check of the promises, on real processes.
