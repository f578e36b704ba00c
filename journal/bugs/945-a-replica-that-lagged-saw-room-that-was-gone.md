# 945. A replica that lagged saw room that was gone

**How it showed.** One replica had yet to apply what had filled a share, and admitted a fifth of that share on top. Found by a review of [entry 904](904-a-share-in-the-first-moment-of-a-fault.md), which left it open. With five whole replicas, of which one heard everything 600 ms late, a share of 64 KiB came to hold 75.

**The cause.** The others kept room for it, but supposed that it saw what they did.

**The mend.** Each beacon says what its sender takes each tenant to use, and the others keep room by that if it is less (`quota.Sight`). A replica that takes no commands says nothing, so a long catch-up costs no tenant anything.

Replicas also differ in what they have swept away, for example after a restart. Taken for lag, that could hold a tenant at half of its share for minutes. So a peer's figure counts only down to the least that the hearer itself has seen in the last second or two.

**The tests.** `quota.TestAProposerThatLagsCannotPassAShare`, which used to be expected to fail, `replica.TestAShareHoldsWhileAReplicaLags` and `quota.TestAProposerThatHasSweptMoreCostsATenantNothing`, with two planted bugs in `tenants.patch`.

**The cost.** The peers' wire version is 17. A beacon is up to five bytes longer for each tenant. A tenant that would be full within the time by which a replica lags is slowed, and may get `TRYAGAIN`. Speed was not measured.

**Still open.** Figures are compared only between replicas whose users files list the same tenants. And nothing is known of a replica that is not heard: `quota.TestAProposerThatWasNeverHeardCannotPassAShare` is expected to fail.
