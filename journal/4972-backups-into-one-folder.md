# 4972: Backups into one folder mixed their files

**Found by** an independent check of the operator's tools.

**How it showed.** With three at once, 15 of 350 rounds left files of two backups. With two, one could fail in a rename.

**Cause.** All of them move their files through one folder, `groups.incoming`, and nothing kept them apart.

**Mend.** A backup locks the folder while it moves its files. One that is paused just then holds up the others. Over a network, the lock may bind only the backups of one machine.

**Test.** `TestBackupsIntoOneFolderTakeTurns`.
