# 922. A lone replica wrote into deleted files for hours

**How it showed.** A lone replica [could make deleted files again](456-a-lone-replica-closed-its-deleted-files.md), but missed them only at a scrub, which is every six hours. Until then it acknowledged commands that any kill would lose.
If its whole folder was deleted, it ended at its next use of a name, and so threw the only copy away. Found by an attack on [601](601-a-running-replica-wrote-into-a-restored-folder.md), on real processes, and by a review of the code.

**The cause.** Writes go to open files, which need no name. And the repair had no folder to put them in.

**The mend.** A lone replica looks for all its files four times a second. It acts on a gap at the next look, when whoever is deleting has finished.
If its path leads nowhere, and the directory that it holds has no links left, it makes and locks a new one. One that still has links was moved, and is whole, so then it ends and says so.
A small file that is deleted between its writing and its renaming is written again, where that ended the process.

**The tests.** `sim.TestALoneReplicaSoonMissesAnyFile`, `disk.TestOnlyAFolderThatWasDeletedIsMadeAgain`, `TestAnAtomicWriteOutlastsTheEmptyingOfItsFolder`, and with a real process
`server.TestALoneReplicaOutlivesTheDeletionOfItsFolderAndAKill`. The planted bugs are in `starting.patch`.

**The attack.** A tester still lost all keys with a folder behind a symbolic link, and by making an empty one in its place at once. The link's target is now made again, and an empty folder is taken over.
One that holds anything is left alone, and the keys are then lost. `disk.TestADeletedFolderIsMadeAgainHoweverItsPathHasChanged` has all three.

**The cost.** A lone replica opens each of its files four times a second, and its log's writer waits for that. The time was not measured. A folder that is deleted on purpose comes back, unless the replica is stopped first.

**What is left.** Somebody may destroy the only durable copy and the process at the same moment. Nothing is then left to repair from, so no mend is possible.
Rot is found only by reading, which `--scrub-every` paces. `TestALoneReplicaIsKilledBeforeItMissesAFile` is still expected to fail.
