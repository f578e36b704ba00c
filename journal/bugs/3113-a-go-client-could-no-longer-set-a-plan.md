# 3113. A Go client could no longer set a plan

**Who found it.** An independent check of groups.

**How it showed.** After ten minutes of writing to only one group, each `SetPlan` through an edge changed that group alone, and ended in `ErrUnknown`.

**The cause.** The idle group had ended the client's session. The edge merged that refusal with the other's `OK` into `UNKNOWN`, so the client never began another.

**The mend.** In format 9 only group 0 sees the client's number, and its refusal is passed on as it is. In format 8 the other groups need that number to tell a late copy from a new change, so the bug stays there.

**The tests.** `route.TestOnlyOneGroupJudgesTheSessionOfAChange`.

**The cost.** That of [3105](3105-two-changes-of-a-plan-left-the-groups-apart.md).
