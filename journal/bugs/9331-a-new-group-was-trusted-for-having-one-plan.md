# A group that was founded anew was trusted for having one plan

**Who found it.** An independent check of the mends of the request path.

**How it showed.** `init` replaced a lost group, and one spend copied a plan there. Every Go client that started later got a final `ERR no plan is named` for the other plans, without end if no edge repaired them. Tiers did the same.

**The cause.** [An earlier mend](9301-one-group-stopped-every-account.md) took an original group with any plan to have all of them. Its name proves only that it has no *old* copy.

**The options.** Only the last was built.

| option | what speaks against it |
|---|---|
| Doubt original groups again | One full or slow group would again stop the accounts of others. |
| Turn the error into `TRYAGAIN`, and level then | The router would have to read replies' words. And a charge shows no error: it is refused as `unknown`. |
| **Give an original group what it lacks, before use** | A few round trips, while the hashes differ. |

**The mend.** A router now tells "original" from "sound". Until it has once seen the hashes agree, and only while they differ, an original group is supplied before the first use of each name (`route/supply.go`). For a plan that the group has, that is one read in that group. For tiers it is one list from each group, and copies of the missing ones alone. If that fails, as in a full group, the commands go on, and it is tried again after two seconds. Scripts are not restricted.

**The cost.** In a router that starts beside a half-done change, the first commands on accounts wait for that list. If another group falls silent just then, they wait until it is taken for down, or until their deadlines.

**What is left** is K140: scripts, routers that may not read plans, and a new group whose others are all down. To refuse those would refuse them in every original group too, since a pong cannot tell the two apart.

**Tests.** `route.TestAGroupThatWasFoundedAnewIsNotTakenToHaveAllPlansForHavingOne` and `TestAnOriginalGroupWaitsForNoOtherOverAPlanThatItHas`.
`TestANewRouterRefusesNothingForOriginalGroupsWhosePlansDiffer` had required that even the first command is not held. It now allows that one 25 ms of made-up time, not 5. The second must still go at once.
