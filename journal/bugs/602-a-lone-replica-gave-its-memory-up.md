# A lone replica gave its memory up

**How it showed.** In a full store, a merge that a delta waited for [could not read a chunk](271-rot-was-not-repaired-while-deltas-filled-their-room.md). Or a file of the log was cut short.
A lone replica then opened its folder again, and so threw away the only whole copy of its state.

**The cause.** Opening again is right where peers can refill the folder. Passing the chunk was ruled out, since the read might succeed later.

**The mend.** A lone replica keeps its memory and its merge, and reads again every second while writes wait. After 30 s the merge passes the chunk as it does rot, and the scrub writes it from memory.
It never does so while nothing else of the file can be read, which is what a storage network's outage looks like. It then waits for as long as that lasts.

A state file that is cut short is passed at once, since waiting cannot help. A log file gets its length back, so that what it lost is ordinary damage, which a checkpoint replaces.

**What is left.** A process that ends before the repair has lost its memory, and no mend can bring that back. `TestALoneReplicaIsKilledBeforeItMissesAFile` is expected to fail.

**Tests.** `checkpoint.TestAReadErrorIsRepairedWhileDeltasFillTheirRoom` now has a bad sector and requires the repair. Its old fault, a file that cannot be read at all, is in
`TestALoneReplicaWaitsForAFileThatCannotBeReadAndDestroysNothing`. Also `TestAFileThatIsCutShortIsRepairedWhileDeltasFillTheirRoom` and `sim.TestALoneReplicaRepairsAnyFileThatIsCutShort`.
The planted bugs are in `saving.patch`. No real failing drive was tried.

**The cost.** Writes stop for 30 s. A sector that would have been readable after that is given up, which matters only if the process ends during the repair.

**The attack.** A real lone replica with a full store had every read of its state fail for 42 s under load. It refused writes, and after a kill had exactly what it had acknowledged.
Files were cut short in 24 ways before a kill. Each start had everything or refused the folder, and none answered wrongly.
