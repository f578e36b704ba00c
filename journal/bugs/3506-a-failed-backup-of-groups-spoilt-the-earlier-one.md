# 3506: A failed backup of groups spoilt the earlier one

**Found by** independent checks of the operator's tools and of leads in the core.

**How it showed.** A backup of two groups, to a folder that held three, replaced two files and then failed. One that was killed between its renames left two nights mixed, which `--verify` passed.

**Cause.** The files were renamed one by one, and the folder was checked afterwards.

**Mend.** The folder is checked first. One rename of a subfolder then commits all the new files, readers prefer what is in it, and the next backup finishes any moves that are left.

| other option | why not |
|---|---|
| An id of the run in each file | It shows the mixture, but the earlier backup is still gone. |
| Exchange the whole folder with a new one | The folder may be a mount point, or hold other files, and NFS has no such call. |

**Tests.** `TestABackupThatWouldLeaveAnOldFileChangesNothing`, and `TestABackupThatEndsAtAnyRenameLeavesOneNight`, which fails and kills it at each rename in the folder.

**Cost.** Two more syncs of a folder for each group. Not measured.
