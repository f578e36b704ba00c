# A new edge said TRYAGAIN for an unknown plan in format 10

**Found by** an independent check of [10603](10603-a-new-group-bore-witness-for-an-old-plan.md), whose mend caused it.

**How it showed.** An edge started while one group was down. A `SPEND` in another group, under a plan that was never set, got `TRYAGAIN`. An edge of 0.4 says `ERR no plan is named`.

**The cause.** If no group had a copy, the router wanted a witness. In format 10 no group can be one for a new router.

**Which is right.** If the group was founded anew, the `ERR` denies a plan that was acknowledged, against P151. `TRYAGAIN` breaks no promise. So it stays in format 11, and the changelog now says so. But format 10 must answer as 0.4 does, and there the `ERR` charges nothing.

**The mend.** The absence of any copy is doubted only if some group says that it is original (`route/witness.go`).

**What it costs.** In format 10, a group that was founded anew again denies a plan that only silent groups have. K140 says so. The text after `TRYAGAIN` still speaks of different versions, where they only may differ.

**The test** is `route.TestAPlanThatWasNeverSetIsDeniedBesideASilentGroupOnlyInFormat10`.
