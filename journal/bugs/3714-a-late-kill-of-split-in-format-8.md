# 3714. In format 8, a split that was killed late could not be finished

**Who found it.** It was what [3138](3138-a-split-that-was-killed-late-could-not-be-finished.md) and [3150](3150-a-split-failed-at-its-end-beside-an-old-voter.md) left open.

**How it showed.** The same command failed, and one without options split again.

**The cause.** The release kept the child's members only in format 9, since a voter of 0.2 cannot take the step that clears them.

**The mend.** It keeps them whenever every voter has that step. The bytes are those of format 8, and 0.2 passes over the members of a released child.

**What stays.** A later split beside a voter of 0.2, or one that has not been heard, is as before. After a roll back in mid split, only 0.2's own command can begin another.

**The test.** `sim.TestVotersThatCanConcludeASplitRememberItsEndInFormat8`.

**The cost.** None that was measured.
