# 179. A catch-up starved beside busy programs

**How it showed.** With a busy program on each core and 25 MB of writes a second, a wiped replica was not back after 120 s. On idle cores it took 2.4.

**The cause.** A donor folds at low priority while that keeps 16 MiB a second. That pace ignored the traffic, which the
peer must outrun. And each step was credited with what it was allowed, which grew while it starved, and not with what it did.

**The mend.** A step is credited with the bytes that it folded and sent. The least pace rises by three times the log's growth.

**The test.** `catchup.TestFoldingCompetesForCoresWhenThePeerWouldNotGain`. Between processes the replica is now back in 3 s.

**The cost.** Under heavy writes a donor competes with commands sooner. It still rests half the time. Not measured.

**The attack.** On crowded cores and under writes of 48 KiB values, a wiped replica was back within 3 s in small stores, and within 14 s in a full one of 1 GiB.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
