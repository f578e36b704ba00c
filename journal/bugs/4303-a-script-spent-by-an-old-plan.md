# 4303. A script spent by an old plan

**Who found it.** It [was known](3700-a-groups-restore-asks-the-others.md).

**How it showed.** A standby that had missed a change of a plan was promoted. Until an edge had repaired that, a `TH.SPEND` in a script got the old allowance.

**The cause.** A router brings a plan up to date before a command that names it. It cannot see which plans a script will name.

**The mend.** While the groups' plans differ, a router marks the scripts that it sends to a cluster whose plans it has never seen to match. The runner gives up a marked script as soon as that uses a plan, with `TRYAGAIN`, and nothing is written. Other scripts run as ever.

**The tests.** `groups.TestAScriptSpendsByNoOldPlan`, `route.TestOnlyAPromotedGroupsScriptsMustShunPlans`.

**The cost.** Such scripts are refused for the two seconds until the repair. An edge that starts while the plans differ refuses them in every group, for as long as that lasts. The mark is one bit of a call, and is sent only in format 9.

**What was wrong first.** An independent check of the mend started edges while other plans were being set. Pongs from different moments then differed for seconds, and scripts were refused with no fault. A router in doubt now asks all groups at once, and again soon: `route.TestAChangeBetweenTwoHellosLeavesNoDoubt`. A script in those few milliseconds can still be refused.
Such changes also began the two seconds until a repair anew, which they no longer do.
