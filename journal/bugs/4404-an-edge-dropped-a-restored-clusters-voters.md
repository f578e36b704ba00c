# 4404. An edge dropped a restored cluster's voters

**Who found it.** An independent check of recordings.

**How it showed.** An edge had learned its voters from a move, and the cluster was restored on those machines. At the next `members set` the edge answered `CLUSTERDOWN` for good.

**The cause.** The first epoch's list names no voters. The edge took that to mean the addresses that it was given, and hung up on the others.

**The mend.** Such a list changes nothing about which links lead to voters.

**The test.** `edge.TestARestoredClustersFirstPlanKeepsTheVotersThatWereLearned`.

**The cost.** None.
