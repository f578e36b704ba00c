# 3238. Old voters erased a lone replica

**Who found it.** An independent check of the mends.

**How it showed.** A backup was restored as a lone replica, and two voters of the old cluster returned. The lone label then rotted. At its next start the replica formatted the only copy, and joined them.

**The cause.** The mend of [3205](3205-the-first-voter-was-told-to-init.md) let a lone replica join its callers. Before its first checkpoint, nothing but the label has a cluster's name.

**The mend.** A nameless folder that holds a log takes no caller's word, and follows no strangers. A cluster that has been grown has a checkpoint, since its followers needed one.

**The test.** `sim.TestALoneReplicaWithADamagedLabelKeepsItsFolderFromOldVotersThatCall`.

**The cost.** After a change of voters, a follower that loses both its label and its saved state waits to be emptied.
