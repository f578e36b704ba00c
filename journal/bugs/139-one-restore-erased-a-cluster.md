# One restore on one machine erased a healthy cluster

**How it showed.** One replica of five was replaced by `restore`, from a backup whose checkpoint had a higher number than the cluster's. The other four installed its state over their own, and none of 500 acknowledged keys was left.

**Cause.** A cluster's only name was the one that its first Join drew. A restored folder has none yet, and a peer without a name was believed like any other. Its heartbeat showed a longer history, which is the proof that a replica asks for before it gives up its state.

**Mend.** A name has two parts (package `lineage`). `init` and `restore` write the first, which is made from the number of replicas and from the backup's digest, cover and rewind. The first Join draws the second, since one file can be restored twice. Every frame carries both, and a replica believes only a frame that bears exactly its own name.

That alone would stop a founding half way: the first replica to apply the first Join no longer believes the others. So a founder takes the second part from a peer with the same first part, in two cases:

- The peer has never reserved the founder's id for another disk. This is an ordinary founder, however late.
- A majority votes under that name. Then somebody ran `init` or `restore` on part of a live cluster. The log says so, and the usual check finds that the disk has forgotten its promises.

We did not ask for the first Join in the founder's own log instead. A founder that was cut off at that moment would then count as a lost disk.

A folder whose first part differs exits with an error, unchanged, once a majority of its peers' addresses has answered with another name. A founder's label gets the second part too, so that a damaged folder still says whose it is.

**Tests.** `server.TestARestoreOnOneMachineIsRefused`, `TestFoldersFromDifferentBackupsDoNotFoundOneCluster` and `TestInitOnPartOfALiveClusterLosesNothing`. The simulator plays another cluster's frames to its replicas, and formats a disk for a founder again (`sim/foreigners.go`). The planted bugs are in `identity.patch`.

**Cost.** Eight bytes in each frame, about twenty in each beacon, and one more write of the label in a founder's life. The label and the frames changed, within format 6. The effect on speed was not measured.

**What cannot be told.** `init` on a majority of the machines founds a new cluster: that is what it is for. And a replica that has never heard of some id takes any founder with that id and the same first part for its own.

**The attack.** That last could [lose acknowledged commands](334-init-on-a-disk-that-the-peers-never-met.md), which is mended. It can still draw new founders into an older
cluster, which is now a known issue with a test. `init` on a majority breaks no promise: it takes that majority's disks to be emptied first.

**Later.** Founders that were drawn into an older cluster are [now mended](453-founders-were-drawn-into-an-older-cluster.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
