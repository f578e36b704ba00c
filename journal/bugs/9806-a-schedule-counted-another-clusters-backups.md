# A schedule took another cluster's backups for its own

**Found by** an independent check of the operator's tools, by a model that had not written the code.

**How it showed.** Two clusters had schedules with one prefix. The slower never saved, logged that no backup was due, and reported the other's age, so no alert fired.

A second check found that after a split the schedule counted the backup from before it, from which the new group alone cannot be restored.

**The cause.** `--keep` had learnt to compare clusters, and `--every` still compared only slots.

**The mend.** In each turn the schedule asks which clusters its addresses lead to, and counts only backups of just those. So a backup is due at once after a restore, a new founding or a split. If nobody answers, one is due too, and its failure is counted. The schedule no longer remembers its last backup.

**The cost.** A schedule that starts while its cluster is down reports no newest backup until that is back.

**The test** is "a schedule counts only its own cluster's" in `TestArchives`.
