# An older backup replaced a newer one

**Found by** an independent check of the operator's tools, by a model that had not written the code.

**How it showed.** Two backups went to one file, and the first one's answer came a tenth of a second late. Both succeeded, and the file restored a balance of 100 where the second had seen 1,000. A salvage of a replica that had stopped earlier did the same with no race.

**The cause.** The old file's cluster was compared with the new one's, and its checkpoint was not.

**The mend.** A file is now replaced under the lock that a store's folder already had, and never by an earlier checkpoint of the same cluster. A folder is checked likewise, group by group, before any file moves.

The late backup fails, though the file has all that it would have saved. To succeed, it would have to print a summary of a file that it has not verified.

**The test** is `TestASalvageDoesNotReplaceANewerBackup`. Backups in S3 needed nothing: each has a name of its own, and a salvage there already counts by its state.
