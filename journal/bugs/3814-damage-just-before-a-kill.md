# 3814. Damage just before a kill

**The problem.** A lone replica repairs its files from memory, but stops for good if it is killed before it has noticed. That was listed as a defect.

**Why no program can mend it.** A lone replica has two copies: its memory and its folder. Let the folder be deleted or overwritten, and the process be killed before its next instruction. Neither copy is left.
To look more often only shortens the time in which that can happen. A second copy in the folder would cover one rotten sector, at twice the disk, and not a deleted folder.

**So this is an assumption.** One disk of one is no minority, so no promise about acknowledged commands covers it. The replica stops, and never answers from what is left.

**The test.** `sim.TestALoneReplicaIsKilledBeforeItMissesAFile` is expected to fail.
