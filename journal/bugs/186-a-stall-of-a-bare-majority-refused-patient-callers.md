# 186. A stall of a bare majority refused patient callers

**How it showed.** One replica of three was down, and a second stalled for 200 ms. The third answered `CLUSTERDOWN` to commands that had a second to wait.

**The cause.** A replica emptied its queue as soon as it had no majority. An edge did the same after a second without a replica, also for deep pipelines and for callers that had named a longer deadline.

**The mend.** Commands, scripts among them, now wait until their own deadlines. One is refused at once only if the outage has already lasted longer than it would wait, and than `--deadline`.

**The tests.** `sim.TestAStallInABareMajorityIsWaitedOut` and `session.TestAnOutageFailsOnlyThoseWhosePatienceItOutlasts`. With real processes none of 6,000 commands was refused, and the longest wait was 205 ms.

**The cost.** A caller straight at a replica that has really been cut off hears so up to a second later, or at its own deadline, and so moves to another replica later. An edge does not wait for that, since it soon sends a copy to another replica.

**The attack.** Somebody else froze, cut off and restarted one of a bare majority of 3, 5 and 7, under reads, writes, scripts, ids, `WATCH` and HTTP, at a replica and at an edge.
None was refused before its deadline. `DBSIZE` and its like have none, and an edge with no ready replica refused them at once: see [643](643-a-count-did-not-wait-for-a-replica.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
