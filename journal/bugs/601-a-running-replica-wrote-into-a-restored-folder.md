# A running replica wrote into a restored folder

**How it showed.** An operator moved a replica's folder away, or emptied it, and restored a backup there, without having stopped the replica. `restore` succeeded.
The old process then put its own catalog among the restored files, and the next start found them damaged.

**The cause.** The lock was a file in the folder, and went with the others. And files were named by their paths, which by then led to the new folder.
In the same way, a replica that waited on an empty mount point would have formatted a volume that was mounted over it.

**The mend.** The directory itself is locked too, so `restore` refuses one that was emptied under a replica. Before each use of a name, a replica checks that the path
still leads to the directory that it locked. If not it stops, and its supervisor starts it on the new one.

**What is left.** On NFS a directory cannot be locked. A folder can be swapped between the check and the use.

**Tests.** `disk.TestAFolderStaysLockedWhenItIsEmptied` and `TestAFolderThatTakesThePathOfAnOpenOneIsLeftAlone`. The planted bugs are in `starting.patch`.

**The cost.** One `stat` for each file that is opened, renamed or removed. Not measured.

**The attack.** A symbolic link, a renamed parent with its link renewed, and an overlay file system caused no false stop. `restore` and `backup --salvage` were refused beside a running replica, and a volume that was
mounted late was left untouched. A lone replica whose folder is moved away or deleted goes on acknowledging into its open files, and stops at its next use of a name.
