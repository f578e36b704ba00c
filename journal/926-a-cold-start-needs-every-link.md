# 926. A cold start needs every link

**Open.** It is a [known issue](../README.md#known-issues).

**How it showed.** All five replicas rebooted on sound disks, and two could not reach each other. None served. Found by a tester, on real processes.

**The cause,** by a reading of `rejoin/reserve.go`. A replica that has rebooted needs an answer from every peer for its incarnation, and takes only those that come directly.
So the two never vote, and every quorum of the other three [needs them](842-which-starts-must-wait.md).

**What a mend would take.** Peers would pass on requests and grants, or a replica would let its disk be counted before it has an incarnation. Either changes what keeps an old disk from voting. Neither has been tried.

**The test.** `sim.TestAColdStartServesThoughOneLinkIsBroken` is expected to fail. It also requires the right answer once the link is mended.

**The cost.** Nothing was changed.
