# A container's offset was read only once

**How it showed.** Found by a review of the mend of [684](684-a-containers-uptime-moved-the-time.md). It was not seen on real processes.

**The cause.** A process that is checkpointed and restored gets a new time namespace, whose offset hides the time between. It went on taking off the old offset,
so its stopwatch missed that time, and the next process's would have gained it at once. With most replicas treated so, a restart of all would have ended keys early.

**The mend.** The offset is read whenever the stopwatch is. If the file cannot be read, the last offset stands.

**Test.** `marker.TestAStopwatchLeavesOutAContainersOffset` now changes the offset, and then takes the file away. It fails without the mend, and the bug is planted in `clocks.patch`.
A file stands in for the kernel's. No real process was checkpointed.

**The cost.** A small file under `/proc` is read for each round of beacons.
