# 532. A coordinator that was slow for everything stayed

**How it showed.** After [176](176-a-useless-coordinator-stayed.md), a coordinator behind slow links stayed as long as each batch settled within half a second. Every colliding command waited for it.

**The cause.** The wait was compared with a fixed time. A lower one would have deposed the coordinators of clusters that are slow all round.

**The mend.** Votes take the same links and disks as settling, but need no coordinator. So each replica times one batch after another: until a majority has voted,
and from then until it is settled. A batch is late if the second part takes over four times the first, and over 20 ms. A replica is impatient once three or more in a row
have been late, for a second. As before, it takes a majority, and the 20 ms double with each coordinator that is given up.

**The tests.** `sim.TestACoordinatorThatIsSlowForEverythingIsReplaced`, and `TestAnEvenlySlowClusterHoldsNoElection` for the other side.

**The cost.** An election where the coordinator alone is over 20 ms away, or overworked. A bare majority does not vote, so only the half second holds there. It needs every one of its members anyway.

**The attack.** Ninety layouts of uneven links, for three, five and seven replicas, showed elections without end in two: see [741](741-distant-candidates-deposed-each-other.md) and
[742](742-three-sites-held-elections-after-every-lull.md). At the peak, real processes held no more elections than before. Uneven disks were not tried.
