# 3111. Counts and events left out a new group

**Who found it.** An independent check of groups.

**How it showed.** Through an edge that was cut off in a split, `DBSIZE` and `TH.EVENTS` answered for the parent alone.

**The cause.** They fixed the list of groups before they asked. Only listings asked again.

**The mend.** Every question to the groups goes through `overGroups`, which waits for a confirmed map, and asks again if that has changed. Loading, finding and flushing scripts had the same mistake.

**The tests.** `edge.TestACountThatBringsNewsOfASplitTakesInTheChild`.

**The cost.** None that was measured.
