# 3131. A Go client mixed a store with its restored copy

**Who found it.** An independent check of clients.

**How it showed.** A client with two real edges and a drill's used all three, and a budget of 20 granted 36. A retry followed an edge into a restored group, and was charged twice.

**The cause.** An edge with groups bears its store's name, which a restore keeps.

**The mend.** Its pongs now say which cluster each group is, and a client takes edges that differ in that for different clusters. The edge hangs up when a group turns out to be a cluster that it did not expect, and refuses the numbered commands that it had queued.
To make the name itself from the groups' would have been simpler. But an edge that has not heard a group has no such name, and edges of two releases would have had no majority during an upgrade.

**The tests.** `session.TestAnEdgeOfARestoredCopyIsOfAnotherCluster`, `native.TestAnEdgeHangsUpOnceAGroupHasBeenRestored`.

**The cost.** Up to 17 bytes for each group in an edge's pong. After a restore of one group, all that a client has in flight gets `UNKNOWN`. Both ends must be of this release.
