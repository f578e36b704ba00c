# 742. Three sites held elections after every lull

**How it showed.** In the same layouts as [741](741-distant-candidates-deposed-each-other.md). Five replicas in three sites, 39 ms apart, held up to nine elections in
each burst of writes, and those waited up to 400 ms, where they had waited 160.

**The cause.** [The probe](532-a-coordinator-that-was-slow-for-everything.md) times a batch's votes from its arrival. A batch from another site arrives together with that
site's votes, so they seem to take no time, and any coordinator seems late. The doubling of the allowed lag ended that, but eight calm seconds undid it.

**The mend.** The lag's doublings are kept until nothing has been late for an hour.

**The test.** `sim.TestThreeSitesStopLookingForABetterCoordinator`. Without the mend, eight elections follow the first seven.

**The cost.** After some changes of coordinator for slowness, the next may lag by up to 320 ms before it is replaced. And such a cluster still tries several coordinators
at first: up to nine elections in these layouts, during which one command in one layout got `TRYAGAIN`. Telling distance from slowness would take the links' round trips, which replicas did not keep.
[Now they do](921-a-coordinator-was-blamed-for-the-distance.md), and that has replaced this mend and its test.
