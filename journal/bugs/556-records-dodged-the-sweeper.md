# 556. Records dodged the sweeper

**How it showed.** [Entry 73](../73-reclaiming-is-part-of-applying.md) had suspected it, and a test now showed it. A client brought ended records back to life just before a replica's
sweeper came to them, lap after lap, while it filled the store with lasting keys. A replica with no spare time for sweeping then passed its bound on memory.

**The cause.** Growth drives the sweeper, on the assumption that what is alive when it passes was counted by the proposers too. But they had swept those records in between.

**The mend.** If the records grow beyond what the pace allows, the replica sweeps them all at one moment. Nothing can dodge that.

**The test.** `quota.TestRecordsThatDodgeTheSweeperStayInsideTheBound`. It reads the sweeper's place from the machine, which a real client would have to guess.

**The cost.** Under such an attack, a pause of about a second for 20 million records, at most once for each 64th of the store that is added. Otherwise one comparison for each group of commands that adds records.
