# 4857. A burst in a full share refused paid accounts

**Found by** an independent check of [4850](4850-a-look-rehearses-its-report.md), with a real Envoy.

**How it showed.** 64 accounts with a million left sent requests in step, in a full share of 256 KiB. About 1,000 of 3,840 got 429. Before 4850 it was 45 and 237.

**The cause.** Spends under a plan claim some of a share's margin while they are in flight, so a burst gets "too fast for what is left of its share". That says that there is room. But such a rehearsal refused its request, and such a report barred its account's looks until it was charged.

**The mend.** Neither does now. The same check then saw 28 and 11 refusals.

**What is left** is a known issue. The look itself can get that refusal, and then has no verdict. To admit it unjudged would let in accounts that have nothing. Asking again within the call's deadline was not built.

**That mend admitted too much,** as a later check showed: up to 37 requests of an allowance of 20, since a look went by a balance that lacked the waiting reports. A look now counts the usage that waits at its edge.

**The tests** are `envoy.TestABurstNearItsShareRefusesNoAccount` and `TestALookCountsTheUsageThatWaitsAtItsEdge`. **The cost:** a sum that is being charged just then counts twice, so an account's last request can be refused once.
