# 1114. The runbook's restore started the old cluster

**How it showed.** Where each folder was a disk of its own, as the runbook advises, its steps for a restore printed two errors and started the old cluster. That was healthy, and showed the backup's digest.
Found by a tester, who ran the runbook word for word on real processes.

**The cause.** The steps moved the folder, which a mount point cannot be. `restore` rightly refused it as in use, and the next line ran all the same.

**The mend.** The steps move the files, and each runs only if the last has succeeded. They stop the replica first.

**The test.** `deploy.TestTheRunbooksRestoreWorksOnADiskOfItsOwn` runs them as they are written.

**The cost.** The old files are copied if the folder is a disk of its own, and need room.

**Since.** Another tester found that running the steps again, after the old files had found no room, split those over two folders. And with the backup that the cluster began from, running them on one replica
after another restored nothing. The runbook now says how to repeat the steps, and that all five must be stopped first. Nothing checks the latter: such a folder looks like any old disk of that cluster.
