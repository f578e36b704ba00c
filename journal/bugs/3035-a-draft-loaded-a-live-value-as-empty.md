# 3035. A draft loaded a live value as empty

**Found by** reading, in an independent check of the Redis side.

**How it showed.** Only in a unit test. Its commit failed, so no answer was wrong.

**Cause.** A draft leaves out the contents of a value that has ended. It went by the latest time of any of its commands, and a later command may have an earlier time.

**Mend.** It goes by the command's own time.

**Test.** `TestAValueIsLoadedThoughAnEarlierCommandRunsAfterItsEnd`.

**Cost.** None.
