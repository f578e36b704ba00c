# 4014: A killed backup hid a later one

**Found by** trying a lead from an independent check of the mend in [3506](3506-a-failed-backup-of-groups-spoilt-the-earlier-one.md).

**How it showed.** A folder was arranged as a backup of groups leaves it if it is killed among its last renames. Version 0.2 then saved the store there, as after a roll back. `export` gave one group of each night.

**Cause.** Readers prefer the files in `groups.incoming`, of which 0.2 knows nothing.

**Mend.** Each such file has a note of the backup that it was to replace, and does not count once another is there.

**What was tried first.** Taking the one with the higher base. That says nothing if the group has been restored between the two.

**Test.** `TestTheFilesThatAKilledBackupLeftIncomingHideNoLaterOnes`.

**Cost.** A backup writes one more small file for each group. Not measured.
