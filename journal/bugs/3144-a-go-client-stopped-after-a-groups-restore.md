# 3144. A Go client stopped after a group's restore

**Who found it.** An independent check of the mends of groups.

**How it showed.** With two edges, of which one was down or of 0.2, it used neither.

**The cause.** The mend of 3131 gave the edge that told of the restore a new name, and so no name had a majority.

**The mend.** An edge in use keeps its name through a restore. Edges that are up and still tell of the old group get another.

**The tests.** `session.TestAnEdgeThatIsDownDoesNotOutvoteTheRestoreOfAGroup`.

**The cost.** An edge in use that is pointed at a drill's copy is followed, if all others are down or of 0.2.
