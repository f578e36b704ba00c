# 3102. A new edge took one group for the store

**Who found it.** An independent check of groups.

**How it showed.** An edge that started with a split store's first addresses was ready as if there had been no split. After a shrink from three voters to one that took no fault.

**The cause.** A router with one list began by taking it for a whole cluster. It looked again only at a pong with slots, so it stayed there if a follower's pong made the majority.

**The mend.** Every router begins in `Learning`, and only the cluster's own word makes it `Whole`. The words are weighed after every pong. A lone cluster's commands still wait in its session client, with their usual deadlines.

**The tests.** `route.TestOneListIsNotTakenForAWholeClusterBeforeThatSaysSo`.

**The cost.** None that was measured.
