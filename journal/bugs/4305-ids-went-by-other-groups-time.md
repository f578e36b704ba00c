# 4305. Ids went by other groups' time

**Who found it.** It [was known](3713-what-stays-open-with-groups.md).

**How it showed.** A Go client behind an edge got an id's first reply after that had ended, in a group whose time was ahead. From five seconds ahead, all its ids were refused there.

**The cause.** An edge told only the median of its groups' times.

**The mend.** Its pong also lists the groups that differ by over 30 ms, with their slots. The client dates each try and each hold by its own group's time. A difference that has grown counts as a leap for the tries in flight.

**Not taken.** An edge could convert the dates, also for clients of 0.2. But a date is part of a numbered command's identity, and two copies that differed could both run.

**What stays.** Both the edge and the client must be of this version.

**The tests.** `route.TestAGoClientsIDsAndHoldsGoByTheirOwnGroupsTime`, `groups.TestAGoClientBehindAnEdgeUsesIDsInAGroupWhoseTimeIsAhead`. The first replaces one that dated its tries by hand.

**The cost.** An edge with groups compares their times in each turn. That was not measured. Pongs grow only while the times differ.
