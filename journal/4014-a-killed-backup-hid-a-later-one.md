# 4014: A killed backup hid a later one

**Found by** trying a lead from an independent check of the mend in [3506](3506-a-failed-backup-of-groups-spoilt-the-earlier-one.md).

**How it showed.** A folder was arranged as a backup of groups leaves it if it is killed among its last renames. Version 0.2 then saved the store there, as after a roll back. `export` gave one group of each night.

**Cause.** Readers prefer the files in `groups.incoming`, of which 0.2 knows nothing.

**Mend.** Such a file does not count if the one that it would replace is a later backup of the same cluster.

**What remains.** If that group was also restored between the two backups, nothing in the files says which is later.

**Test.** `TestTheFilesThatAKilledBackupLeftIncomingHideNoLaterOnes`.

**Cost.** A backup reads the heads of two more files for each group. Not measured.
