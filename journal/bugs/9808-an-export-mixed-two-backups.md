# An export beside a backup left customers out

**Found by** an independent check of the operator's tools, by a model that had not written the code.

**How it showed.** `export FOLDER` ran while the first backup since a split was published there. It wrote 298 of 400 customers, and exited with 0.

**The cause.** It listed the files, and opened each only once the one before had been verified. `backup --verify` did the same.

**The mend.** Both open all the files first, and then list the folder again. If each name still leads to the file that is open, they are of one backup. Otherwise they try again. A shared lock would have needed the right to write in the folder, which a reader of backups should not have.

**The test** is `TestAReaderNeverMixesTwoBackupsOfAFolder`.
