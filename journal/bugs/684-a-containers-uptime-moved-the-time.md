# A container's uptime moved the time

**How it showed.** In an attack on [470](470-a-restart-accepted-a-jump.md). With every calendar right, the replicas were restarted in time namespaces whose uptime was two hours
longer. The cluster's time jumped by that, and a key with an hour to live was gone.

**The cause.** The stopwatch is kept in the host's memory, but ran by `CLOCK_BOOTTIME`, to which each container may add an offset of its own.

**The mend.** The offset is read from `/proc/self/timens_offsets`, and taken off.

**Test.** `marker.TestAStopwatchLeavesOutAContainersOffset`, with a planted bug in `clocks.patch`. It makes no real namespace, which takes root. That was tried by hand, with `unshare --time`.

**The cost.** One small file is read at a start.

**The attack.** By reading only. The offset is read once, so a process that is checkpointed and restored into another time namespace goes on with the old one. That was not tried, and [has since been mended](821-a-containers-offset-was-read-only-once.md).
