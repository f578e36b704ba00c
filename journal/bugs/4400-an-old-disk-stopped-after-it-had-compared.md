# 4400. An old disk stopped after it had compared its history

**Who found it.** The simulator, at `-followers -seed 1831`, by another way than in [3211](3211-a-new-disk-after-many-elections-stopped.md).

**How it showed.** A machine started again beside its replacement, found its disk replaced, and was cut off. When it heard the others again it exited with "this folder is a very old copy".

**The cause.** They had meanwhile forgotten the term in which its base ends. It had compared that base with theirs before, and did not remember that.

**The mend.** A disk that is untrusted, and has found all of its history on a majority of others since it started, counts as a new one. It holds nothing that they lack.

**What failed first.** That was granted to trusted disks too. Originals that had compared with each other then believed a very old copy, and `TestReplicasThatStartBesideACopyThatIsOlderThanAllTerms` failed.

**The tests.** `sim.TestAnOldDiskThatHasComparedItsHistoryCatchesUpHoweverLate` and `TestFollowerSeed1831`.

**The cost.** None.
