# 4905. Tests for what had none

| what | test |
|---|---|
| Ids go by other groups' time with a client or an edge of 0.2 | `route.TestAGoClientThatKnowsOnlyTheMedianTime` is expected to fail. It stands in for 0.2 by a pong without the groups' times. [4305](4305-ids-went-by-other-groups-time.md) says why an edge cannot make up for that. |
| A new edge refuses scripts that use a plan while the plans differ | `route.TestANewRouterLetsScriptsUseTheNewestPlans` is expected to fail. |
| `promote --beside` across formats ([4306](4306-a-restore-dropped-the-newer-plan.md)) | `groups.TestAStandbyThatHasMissedAnActivationIsPromotedBesideAnotherGroup` |

No mend was built for the second. A hash says that plans differ, and not whose are older, and a majority proves nothing after two promotions. The runner would have to name the plan, so that the router could level it and send the script again.
