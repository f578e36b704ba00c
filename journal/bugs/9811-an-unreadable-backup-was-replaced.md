# Another cluster's backup was replaced if it could not be read

**Found by** an independent check of the operator's tools, by a model that had not written the code.

**How it showed.** Root had saved a backup, which no other user could read. The cluster was founded anew, and the nightly job, as another user, replaced the only backup with an empty one. It exited with 0.

**The cause.** Any error in reading the old file counted as "no backup is there".

**The mend.** The backup goes on only if the file is missing, or was read and is no backup. Otherwise it fails, and says to make the file readable or to move it.

**The test** is `TestWhatCannotBeReadIsNotReplaced`.
