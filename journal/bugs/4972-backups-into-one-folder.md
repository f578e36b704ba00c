# 4972: Backups into one folder mixed their files

**Found by** an independent check of the operator's tools.

**How it showed.** With three at once, 15 of 350 rounds left files of two backups. With two, one could fail in a rename.

**Cause.** All of them move their files through one folder, `groups.incoming`, and nothing kept them apart.

**Mend.** A backup locks a file in the folder, `groups.lock`, while it moves its files. If one is paused just then, the others fail after a minute.

**A first mend** locked the folder itself, and waited without a limit. An independent check of it showed that `flock FOLDER tallyhouse backup FOLDER` then hung for good. A second left the lock's file, so one backup by root failed the owner's later ones. It is now removed after each turn.

**Tests.** `TestBackupsIntoOneFolderTakeTurns`, `TestABackupWaitsOnlyForAnotherAndNotForEver`.
