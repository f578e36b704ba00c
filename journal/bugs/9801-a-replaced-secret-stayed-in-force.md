# A secret that was replaced in place stayed in force

**Found by** an independent check of the guards. [The earlier mend](5250-backups-secrets-and-slips.md) had taken it for a price worth paying.

**How it showed.** After `printf new > file`, or after the file was emptied, the old secret went on logging in for good. The user's rights were frozen too: an admin whom the users file then made a reader stayed an admin. There was a warning, and no audit line.

**The cause.** A file that may be half written held its whole user back, so that a stalled writer would close no connection. But a finished file with no last line break looks the same, for ever.

**The mend** removes the holding back. The doubt is now about the last line alone, which is left out. All else goes by the file: secrets that it lacks end, and the user has the rights that the users file gives. An empty file has no secrets. It is still an error where it is first named, since that is surely a mistake.

A grace of a few seconds for the old secrets was considered. It needs a timer and the lesser of two sets of rights, and still breaks the promise that a removal takes about a second.

**The cost.** A writer that empties the file in place, and stalls for over a tenth of a second, closes its user's connections. That was already so for the users file.

**The tests** are `TestASecretThatLeavesItsFileEndsAtOnce` and `TestAUserGetsItsNewRightsWhileItsSecretFileIsHalfWritten`. The second replaces a test that required the frozen rights.
