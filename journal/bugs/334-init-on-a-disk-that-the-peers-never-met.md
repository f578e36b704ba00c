# init on a lost disk that the peers never met

**How it showed.** In an attack on [the cluster's name](139-one-restore-erased-a-cluster.md). Four replicas founded a cluster, and two of them stopped.
The fifth came late, and acknowledged writes with the other two. Then those two stopped, the fifth lost its disk, and an operator ran `init` on it, against
the runbook. With the first two back, it voted from that disk, and the three lacked the writes.

**The cause.** `init` makes a folder that is trusted and verified. Peers who know an earlier disk under its id correct that, but these two knew none.

**The mend.** It cannot be told from a founder that is merely late. So a founder that takes the cluster's name from a peer which has never heard of its id
is unverified, as after a reboot. A majority that includes it needs one replica more, and any four of five include one that knows better.

**Test.** `sim.TestInitOnALostDiskThatThePeersNeverMetLosesNothing`. The planted bug is in `identity.patch`. The simulator's check that a replica doubts
its disk only after a reboot now allows this cause too.

**The cost.** A founder that is late, and is needed for a bare majority before it has ever served, waits for a fourth or for `tallyhouse vouch`. With
`strict-start: false` it does not wait, and is not protected. Speed was not measured.

**The attack.** Founders of three, five and seven started in random orders with no operator, and so did five real ones from `init` and from `restore`. None hung.
A late founder that was killed at each of its first sixty milliseconds still doubted its disk. The simulator's check takes a replica's own word that it was late, so
`TestFoundersThatStartOneAfterAnotherNeedNoVouching` now holds it to that.
