# 3112. A split renumbered the groups

**Who found it.** An independent check of groups.

**How it showed.** A founded group gave away its lowest slots during a `SCAN`, which then skipped 500 of 2,000 keys with no error.

**The cause.** A cursor has a group's number, and founded groups were numbered by their lowest present slot. `status` had another order.

**The mend.** `Ownership.Rank` gives the one order: founded groups by the lowest slot that they ever had, and then children by birth. `status` follows it once all groups have answered, and otherwise says that it goes by the list.

**The tests.** `route.TestASplitRenumbersNoGroup`.

**The cost.** None.
