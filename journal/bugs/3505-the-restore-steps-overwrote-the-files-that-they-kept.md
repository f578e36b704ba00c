# 3505: The restore steps overwrote the files that they kept

**Found by** an independent check of the operator's tools.

**How it showed.** The runbook said to run its steps again with the same `$old` after a failure. The second `mv` put the restored files on top of the old cluster's, so a salvage of those gave the backup's balances.

**Cause.** Both folders have the same file names.

**Mend.** Each try makes its own folder with `mktemp -d`. No other page moves a replica's files.

**Test.** `TestTheRestoreStepsKeepTheOldFilesWhenTheyAreRunAgain` runs the page's own block twice.

**Cost.** A repeated try keeps one more copy on the disk.
