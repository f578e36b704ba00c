# 3535: A salvage forgot a split

**Found by** an independent check of the operator's tools.

**How it showed.** The salvage of a quiet parent was from before its split, so two groups owned the same keys.

**Cause.** A voter's replayed log was dropped if it had no commands, though barriers change the slots and the format.

**Mend.** It is kept whenever it has moved the base.

**Test.** `TestASalvageKeepsBarriersThatNoCommandFollows`. `TestSalvageGivesAStoppedReplicasLastCheckpoint` required the old behaviour. It now allows a later barrier, and compares the keys.

**Cost.** One more cut in the working copy.
