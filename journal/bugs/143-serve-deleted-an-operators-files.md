# 143. `serve` deleted an operator's files

**How it showed.** `--data` named a folder of backups and logs, as if the wrong disk were mounted. The replica took it for empty,
joined, and deleted `state-2027-01-04.backup` and `log-audit-2026.txt`.

**The cause.** A folder without a label counted as empty whatever it held, and erasing went by the prefixes `state-` and `log-`.
Every start also removed whatever began with `log-draft`.

**The mend.** The log and the store each say which exact names are theirs, and erase only those. A folder that has no label and
holds any other file is refused before anything is written to it but its empty lock file. Directories, such as `lost+found`, are never looked at or touched.

**The test.** `server.TestSomebodyElsesFolderIsRefusedUntouched` and `TestARebuildErasesOnlyTheReplicasOwnFiles`.

**The cost.** A new volume that comes with a file in it must be emptied first, as for `init`.

**The attack.** A stranger's file that happened to be named `label` passed for a damaged label, so the folder was taken over and that file replaced. Without
a log beside it, such a folder is now refused too (`TestSomebodyElsesLabelIsNotTakenForADamagedOne`).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
