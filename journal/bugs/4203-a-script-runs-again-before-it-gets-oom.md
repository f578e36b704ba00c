# 4203. A script runs again before it gets OOM

**Found by** an independent check of the mends, in [3616](3616-what-the-mends-of-sets-and-room-left.md). A script got `OOM` for a write that only an old value led to.

**Cause.** The replica read the keys before it refused, but then judged the same commit again.

**Mend.** After its first `OOM` a script runs once more, on values that are no older than its call. Once is enough, so a hot key cannot keep it running.

**Test.** `TestAScriptNeedsNoRoomForWhatOnlyAnOldValueWouldWrite`.

**Cost.** A script that is due `OOM` runs twice, and waits for a second read. Not timed.
