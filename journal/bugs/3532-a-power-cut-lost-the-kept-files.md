# 3532: A power cut lost the kept files

**Found by** an independent check of the operator's tools.

**How it showed.** The power was cut 8 s after the runbook's restore. The old files that it keeps were empty.

**Cause.** Between two file systems `mv` copies without a sync, and the restore's own syncs made the deletions last.

**Mend.** The steps copy, sync, and only then delete.

**Test.** `TestTheRestoreStepsKeepTheOldFilesWhenTheyAreRunAgain` requires a sync while both copies exist.

**Cost.** On one file system the files are now copied too, which takes time and room.
