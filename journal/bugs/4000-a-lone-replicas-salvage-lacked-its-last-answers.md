# 4000: A lone replica's salvage lacked its last answers

**Found by** an independent check of the operator's tools.

**How it showed.** A `TH.ADD` was answered, and the replica was killed. A restart had the add, and a salvage of the same folder did not.

**Cause.** A salvage applied only what the log records as chosen. That record rides on some later write, since a start can settle the rest again.

**Mend.** A lone voter is every quorum. After the replay, a salvage of its folder also applies the extensions that it has accepted, and then the commands that it has called clean.
The history says whether it was alone, so this needs no label.

**Why not for larger clusters.** One voter's clean vote proves nothing. The others may have put a withdrawal first, and told the client that the command did not run.

**Test.** `TestALoneReplicasSalvageHasItsLastAnswers`. `TestSalvageGivesAStoppedReplicasLastCheckpoint` again compares the whole summary, but for the base and the clock that idle barriers move.

**Cost.** None outside a salvage.
