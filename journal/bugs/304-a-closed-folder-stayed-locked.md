# 304. A closed folder stayed locked

**How it showed.** A test restored a backup and opened the folder again, and once in a while was told that another process had it.

**The cause.** A lock belongs to the open file, and not to the descriptor. Another test was starting a process, which holds a copy of
every descriptor between its fork and its exec.

**The mend.** `Close` releases the lock itself.

**The test.** `disk.TestAClosedFolderIsFreeThoughAChildStillHasItsLockFile`.

**The cost.** None.
