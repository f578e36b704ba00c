# Distant replicas were waited for

**How it showed.** By reading [the rule for an understudy](../6403-an-understudy.md) with three replicas in one place and two in another. In the simulator, with 150 ms between the places and
a load of 70%, two thirds of the commands missed 20 ms, and some waited for a second.

**The cause.** What a peer has last reported is a round trip old, so a distant one always seems to lack that much traffic. The harmless backlog allowed only for the round trip to a majority, which was near.
A level backlog soon fails to shrink at three looks in a row. Proposers then cut it to 1/32 of a lane's cap, which by default is 160 KB for each round trip.

**The mend.** The harmless backlog allows for the quickest recent round trip to the farthest peer that is heard.

**Test.** `sim.TestTwoDistantReplicasSlowNobody`, with a planted bug in `progress.patch`.

**The cost.** If one replica is distant and a near one is slow, the near one may be that much further behind when it is needed.
