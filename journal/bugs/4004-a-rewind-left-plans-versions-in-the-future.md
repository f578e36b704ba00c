# 4004: A rewind left plans' versions in the future

**Found by** reading the mend of plans that differed among groups. It was shown on the state machine, and not on processes.

**How it would show.** Versions follow the time, so that a restored group does not give one out twice. After `restore --rewind` they only counted up from the old one.
A group that was then restored from a later backup of the time that was ahead outranked those changes, and brought its plan back everywhere.

**Mend.** A rewind lowers a version to the backup's new time, if it is later than that.

**What was wrong first.** Moving every version by the rewind. A plan from before the clock jumped would then rank below an older one, in a backup that needs no rewind.

**Test.** `TestARewoundPlanYieldsToLaterChangesAndToNoEarlierOne`.

**Cost.** None.
