# 3211. A new disk stopped after many elections

**Who found it.** An independent check of changes of members. The simulator had met the same check at `-followers -seed 1831`.

**How it showed.** After 380 elections with no checkpoint, an empty disk fetched the state and exited with "this folder is a very old copy", at every start.

**The cause.** The fetched state ended in a term that the peers had forgotten, and they had seen this id further on. But that was on the disk before.

**The mend.** That check now passes over a disk which is untrusted, and has no Join of its own as the last under its id. No command rests on such a disk.
A cut before the term is forgotten would not have done: in the seed, the state was fresh when it was fetched.

**The test.** `sim.TestANewDiskJoinsHoweverManyTermsOldTheSavedStateIs`.

**The cost.** None.
