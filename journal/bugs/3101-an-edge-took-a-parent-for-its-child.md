# 3101. An edge took a parent for its child

**Who found it.** An independent check of groups.

**How it showed.** In a second split, or one onto former voters, `TH.PLAN SET`, `TH.FORGET` and `FLUSHDB` succeeded without reaching the child. Then the edge refused everything until it was restarted.

**The cause.** A follower published its slots, its role and its cluster's name one after the other. A pong in between had the parent's name and the child's slots. The edge believed it, and then followed the parent's list of voters for the child.

**The mend.** A replica publishes one `submit.Presence`, and a connection is told only of the slots of the cluster that it has been named.
Replicas of 0.2 still send such pongs, so the router checks too. It knows a child by its name, which follows from the parent's and the child's birth, and gives no say to whoever else answers at those addresses. A map with one cluster twice is refused.

**The tests.** `route.TestAParentsNameWithItsChildsSlotsIsTakenForNeither`, `native.TestNoPongHasOneClustersNameAndAnothersSlots`.

**The cost.** A comparison of a few words in each turn of a replica. It was not measured.
