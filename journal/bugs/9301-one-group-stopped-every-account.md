# One full or slow group stopped every account

**Who found it.** Two independent checks, of accounts and of clients' histories under faults.

**How it showed.** A full group refused the copy of a changed tier. After an edge's restart, 20 of 20 ends of open calls there got `TRYAGAIN`, though no account used that tier. And when a group with a round trip of 300 ms came back from a stall, a charge in the *other* group waited 8 s and failed, with 800 tiers.

**The cause.** A router doubted all plans after every start and every stall of any group. It then held each command on an account, whatever its group, with all that its connection sent later, until it had read every tier from every group. Nothing watched their deadlines, and hashes that agreed did not let them go. A copy of a tier also asked for room to grow, which a full group lacks first.

**The options.**

| option | what speaks against it |
|---|---|
| Hold nothing, and leave it to the repair | A promoted group would charge by an old tier for two seconds, or for good if no edge is an admin. That weakens P151 and P195. |
| Doubt every group that a router meets for the first time, but more cheaply | An edge that is no admin, and starts beside a half-done change, would still refuse a sound group's accounts. |
| **Doubt only a group that may lack an acknowledged change** | It needs a word from the group. |

**The mend.** A change is acknowledged only once every group has it, so only a restored or promoted group can lack one. A group can tell that from its name, which is a hash of the state that it began with (`offline.IsOriginal`), and from format 11 on it says so in its pongs. A stall is no reason for doubt.
A group that `init` has founded anew, in place of a lost one, says so too. So the word does not count from a group that has no plans at all, or where the router has known another cluster.

For a doubted group, `route/held.go` holds only its own commands that name a plan, and later ones on their keys. They are refused at their deadlines, and go as soon as the hashes agree. The router asks for those at once. The copy of a tier now needs only the room of a renewal.

**Ends wait too,** but only in a doubted group. To let one pass would charge it by an old allowance, which is a wrong answer, where `TRYAGAIN` only makes its sender try again.

**What is left.** The child of a group that `init` founded cannot tell from its name, so an edge that is given its address compares it once. Before format 11 that goes for all groups. Scripts in such a group still use no plan while the hashes differ (K49). Copies from before format 9 that differ, and have no versions, are now used by an original group, where a new edge refused them. Only two changes that raced in version 0.2 could make those.

**Tests.** `route/held_test.go`, `offline.TestOnlyAGroupThatBeganEmptyIsOriginal` and `quota.TestAGroupWithNoRoomToGrowTakesTheCopyOfATier`.
Two older tests changed. `TestAnOldPlanThatCannotBeReplacedIsNotUsed` now also requires that another group's command is answered at once, and the refusal by the deadline. In `TestHashesFromBeforeARestoreEndNoDoubt` the groups kept their old hash after a change, which passed only because nobody asked again.
