# 4013: One fast clock made every start save a backup

**Found by** trying a lead from an independent check of the operator's tools.

**How it showed.** Once a fast clock has named a backup, all later names lie in the future. The schedule took those for no backups, and saved one at each start. With `--keep`, a run of restarts would push out the old ones.

**Mend.** Such a backup's age is that of its contents, by the storage's clock.

**Test.** A case of `TestArchives`.

**Cost.** None: the listing has that time.
