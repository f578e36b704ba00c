# 3217. Listings failed in a change of voters

**Who found it.** An independent check of changes of members.

**How it showed.** With no fault, about one listing or flush in fifty got `TRYAGAIN` while the voters were changed again and again.

**The cause.** A voter that stays refused them until its first sync of the new epoch. An edge asked only the replicas that were ready when it began, and gave up when those had retired.

**The mend.** A seeded voter is browsed at once, since its machine is the one that it had. While the voters are changing, an edge tries again for up to a second after any failure.

**The test.** `sim.TestAVoterThatStaysCanBeBrowsedThroughoutAChange` and `standby.TestListingsAndFlushesOutlastChangesOfVoters`.

**The cost.** During a change, a listing that is itself wrong gets its error a second late.
