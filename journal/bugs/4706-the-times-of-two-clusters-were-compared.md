# 4706. The times of two clusters were compared

**Found by** an independent check of the operator's tools, as a hole in [4005](4005-a-salvage-passed-for-the-newest-backup.md).

**How it showed.** A cluster was restored with `--rewind`, served, and was backed up. Its old folder was then salvaged to the same prefix, and passed for the newest: a balance of 40 was restored as 100.

**Cause.** A salvage counted by its state's time. After a rewind, the earlier cluster has the later time.

**Mend.** A backup's summary names its cluster. If a salvage of another cluster follows the newest backup, the prefix alone is refused until there is a newer backup. Those of 0.2 name none, and are still compared by time.

**Test.** A case of `TestArchives`. **Cost.** In that case the operator must name a backup.
