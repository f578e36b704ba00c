# `init --if-empty` on a voter's new disk served an empty store

**Who found it.** An independent check that followed up earlier leads.

**How it showed.** A lone replica had grown to three. While two were down, the first got a new disk, and its start ran `init --if-empty` with its first flags. It answered nil for a budget of 1,000, and acknowledged 500, which was then gone.

**The cause.** That flag is for a step that runs before every start, so it also runs on a disk that replaces a lost one. The folder [cannot tell that from a new cluster](3800-init-beside-voters-that-are-down.md), and went on as if it could. By reading, two new disks of three founders that have grown to five do the same.

**The mend.** With `--if-empty`, `init` formats no lone replica, and says what to do in either case. It leaves no marker for a larger cluster, so the first start counts as one after a reboot, and waits for every founder. Any founder that still has its disk then keeps the others from serving.

**What it costs.** A lone replica is founded by one `init` without the flag. That is the operator's word that the cluster is new, and stays an assumption. With `--strict-start=false`, a majority of founders still does not wait.

**The tests.** `server.TestInitIfEmptyFoundsNoLoneReplica` and `TestFoundersThatInitIfEmptyHasFormattedWaitForAll`. `backup.TestInitAndRestoreCanBeRepeatedAfterTheyEndAtAnyFile` founds a lone replica, and now does so without the flag.
