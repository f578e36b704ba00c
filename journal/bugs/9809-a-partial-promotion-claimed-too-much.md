# `promote --partial` said that it had what it had given up

**Found by** an independent check of the operator's tools, by a model that had not written the code.

**How it showed.** One bit of a follower's log had rotted. `promote --partial` printed that it had everything up to the disaster, and its state ended ten seconds earlier. An operator who resent the top-ups after that time would have resent none, and lost 3,500 of 4,000.

**The cause.** The time came from the follower's record, which is about the whole log.

**The mend.** If the file ends before the log did, the time is the file's own.

**The test** is `TestAPartialPromotionSaysThatItEndsAtTheDamage`.
