# 3711. Changes of plans in format 8

**Who found them.** An independent check of the mends of groups noted that [3105](3105-two-changes-of-a-plan-left-the-groups-apart.md) and [3113](3113-a-go-client-could-no-longer-set-a-plan.md) were mended only in format 9.

**Two changes at once both got `OK`, and left the groups apart.** A router now reads the plan in every group after its change, and answers `UNKNOWN` if they differ. The change that ends last sees the final state, so if all got `OK`, the groups are alike.

Two ways to make them alike instead fail on paper. Format 8 gives out only a description of a plan, and one that is rebuilt from it can have other bytes. And a router that sent its own change again might be holding a late copy, and undo a later change.

**A Go client whose session had ended in one group could set no plan.** The router now passes that group's refusal on, if the others have run the change. The client begins another session and sends it to all again, which does no harm.

**What stays.** An edge of 0.2 does neither.

**The tests.** `route.TestInFormat8AChangeThatLeavesTheGroupsApartIsNotAcknowledged`, `TestInFormat8AGoClientIsToldThatAGroupHasEndedItsSession`.

**The cost.** One more round trip for a change in format 8, and `UNKNOWN` for some that meet another and would have ended alike.
