# A group that was founded anew bore witness for an old plan

**Found by** the author of [9332](9332-a-restored-group-used-old-plans-beside-a-silent-one.md), as a hole in that mend. It was half of K141, and a part of K140.

**How it showed.** Of three groups, one was silent and had an allowance of 5, one had been restored with 100, and one had been founded anew. A spend of 50 was granted. And while all other groups were silent, the new one answered `ERR no plan is named`.

**The cause.** An original group was believed when it said that it had no such plan. Worse, it was then given the restored group's old copy, and so became a false witness for later routers too.

**The mend.** An original group bears witness for a plan only if it has a copy of it (`route/witness.go`). While a group is silent and there is no witness, a group without a copy gets none from a restored one, and its commands that name the plan get `TRYAGAIN`. So do those of a full group that cannot take the copy, which got `ERR`.

**What it costs.** A router that has never seen the groups agree, while one is silent, reads each plan once in its own group before the first use. It answers `TRYAGAIN`, and not `ERR`, for a plan that was never set.

**What is left, and why.**

- K141, before format 11. A group that 0.4 serves sends the same pong whether it is restored or not. So with another group silent, a new router sees the same bytes in both cases. To refuse both would let any silent group stop the plans of all others, which [9301](9301-one-group-stopped-every-account.md) mended.
- K140, for scripts and for routers that may not read plans. They have only the hashes, which differ alike for a new group and for a change that is half done. Forbidding plans to such scripts is one line, and `TestANewRouterRefusesNothingForOriginalGroupsWhosePlansDiffer` is there to prevent it: one full group would then stop all groups' scripts for good. A count of plans in the pong would tell most of those cases apart, and was not built. The error charges nothing.

**Tests.** `route.TestAGroupThatWasFoundedAnewIsNoWitnessForAnOldPlan`, `TestAGroupThatWasFoundedAnewDeniesNoPlanWhileTheOthersAreSilent` and `TestAnOriginalGroupUsesItsPlansWhileTheOthersAreSilent`.
