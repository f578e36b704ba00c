# 4405. A retired voter's return stopped an edge

**Who found it.** An independent check of recordings.

**How it showed.** An edge with seven addresses started on one of three voters and three followers, and served. A fourth follower came back, and everything got `CLUSTERDOWN`.

**The cause.** Any new name makes a client choose its cluster again, and by then only the voters count. Two of those had never given a name.

**The mend.** A listed voter counts for the cluster that listed it until it says otherwise. Learned addresses always did.

**The test.** `session.TestVotersThatWereNeverReachedDoNotOutvoteTheirOwnCluster`.

**The cost.** None.
