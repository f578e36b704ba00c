# 3143. A full group locked a new plan

**Who found it.** An independent check of the mends of groups. The simulator found a group whose room for sessions was used up.

**How it showed.** A new plan that one group had no room for could be neither changed nor deleted.

**The cause.** A change first required every group to have the highest copy.

**The mend.** Only group 0 needs that. A group that refuses a copy counts as behind only if its plan differs, so a deletion needs no room. Copies go without a session.

**The tests.** `route.TestAPlanThatAFullGroupLacksCanBeDeleted`, and `simulate -plans` with the seeds 151, 754 and 1179.

**The cost.** None that was measured.
