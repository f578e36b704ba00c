# 4005: A salvage passed for the newest backup

**Found by** reading the mend in [3507](3507-backups-in-s3-replaced-and-removed-each-other.md).

**How it showed.** An old folder was salvaged to the prefix of a cluster's backups. The prefix alone then meant that old state. It also counted for `--keep`, and put off the schedule.

**Cause.** A backup is named for when it was stored.

**Mend.** Its contents say that it is a salvage. It is the newest only if its state ends after that of the newest before it. `--keep` and the schedule pass it by.

Naming it for its state's time would need no mark. But a backup is named for its beginning, and can hold two minutes more.

**Test.** A case of `TestArchives`.

**Cost.** Salvages stay until somebody removes them. Version 0.2 does not read the mark.
