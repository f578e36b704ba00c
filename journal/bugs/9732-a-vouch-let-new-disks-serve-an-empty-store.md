# A `vouch` let two new disks serve an empty store

**Who found it.** An independent check of the mends to the operator's tools.

**How it showed.** Two of three replicas got new disks and ran `init --if-empty`, while the third ran with the data. `status` advised `vouch`, which succeeded. The two founded a new cluster, and a budget of 1,000 read nil.

**The cause.** [Such founders wait for all](9606-init-if-empty-served-an-empty-store.md), but count a peer whose cluster has a name as absent, and `vouch` ended that wait without a look at whom they heard.

**The mend.** A founder refuses `vouch` while it hears a named peer that may be of its founding, and says to salvage that. One that only came late, and whose id the peer has never known, is still taken, since it then joins that peer.

**What is left.** If the replica with the data is down or has not been heard, the new disks cannot be told from a new cluster's, and the operator's word founds one. `status` gives its general advice, and only the refusal says to salvage.

**The test.** `server.TestNobodyCanVouchForNewDisksBesideOneThatHasTheData`.
