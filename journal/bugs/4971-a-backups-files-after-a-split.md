# 4971: After a split, a backup's files had other groups' numbers

**Found by** an independent check of the operator's tools.

**How it showed.** Group 0 gave away slots 4096-8191. `group-1.backup` then had the new group, which `status` calls group 2. Group 1 was restored from that file, and the edges refused every key, since the groups overlapped.

**Cause.** The files were ordered by the summaries' descriptions, which have a group's present slots and not its past. `restore --group` read the covers, and was right.

**Mend.** Saving reads the covers too. It costs one more read of each file's head.

**Test.** `TestABackupsFilesKeepTheirGroupsNumbersAfterASplit`.
