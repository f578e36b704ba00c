# A lone replica closed its deleted files

**How it showed.** A file was deleted under a lone replica. It served on, noticed, opened its folder again, and stopped for good.

**The cause.** A file that is deleted lasts while it is open. Closing it threw the only copy away.

**The mend.** Before a lone replica closes its files, for a repair or a stop, it copies any that have lost their names, and writes the small ones from memory. Nothing else writes by then, so no handle need be swapped.

**What is left.** A kill before then, a file that was cut short, and [a read that fails](271-rot-was-not-repaired-while-deltas-filled-their-room.md) while deltas have no room. To go on past that read, a merge must
overwrite a copy that may be good, and the repair then needs reads that may fail too. A power cut in between would turn a stop into a loss. `TestAReadErrorIsRepairedWhileDeltasFillTheirRoom` was still expected to fail.

**The tests.** `replica.TestALoneReplicaPutsBackFilesThatWereDeletedUnderIt`, and with a real process `server.TestALoneReplicaOutlivesTheDeletionOfItsFiles`. The planted bug is in `starting.patch`.

**The cost.** The deleted file takes its room twice during the copy. To empty a lone replica's folder, stop it first.

**The attack.** A folder that was moved away or emptied, and restored while its replica still ran, [was written over](601-a-running-replica-wrote-into-a-restored-folder.md). Failing reads and files that are cut short [are now repaired](602-a-lone-replica-gave-its-memory-up.md).
