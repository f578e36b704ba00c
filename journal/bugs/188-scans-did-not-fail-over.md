# Scans did not fail over

**How it showed.** With an idle edge's first replica frozen, `DBSIZE` waited for seconds and then failed. So did `SCAN`, `TH.LIST`, `TH.PURGE` and `FLUSHDB`.

**Cause.** These are not commands, so the session client's hedges did not cover them. The edge asked one replica, and only commands show it that a replica is silent.

**The mend.** The edge asks the next replica when one fails, or has not answered in 50 ms, and takes the first answer. It begins with the one that answered last, so a long scan waits only once.

**Tests.** `TestBrowsingLeavesAReplicaThatIsSilent` and `TestBrowsingDoesNotWaitForAReplicaThatIsStuck`.

**Cost.** A page that takes over 50 ms is made by more than one replica. A question that every replica refuses is asked of each before it fails.

**The attack.** Five real replicas were frozen at random, one or two at a time, and one was sometimes killed, under scans of 20,000 keys and flushes of 40,000 through an edge.
Two replicas had missed half of the keys as each flush began. No key was missed or repeated in 18 scans, and none was left by 18 flushes.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
