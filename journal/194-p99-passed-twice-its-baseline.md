# 194. p99 passed twice its baseline

**This is still open.**

**How it showed.** At 300,000 commands a second, on one 32-core machine with one disk. Of three runs of `scripts/scenario promise`,
one gave 2.42 times the baseline during checkpoints and 3.68 during a catch-up, on a busy host. Of three runs of `scripts/cleanup`
with four cores for each replica, one gave 12.4 during merges, on a fairly calm host. Earlier misses are in
[124](124-merges-on-two-cores.md) and [133](133-the-mission-and-the-disk.md).

**The cause.** Not traced. The shared disk is the suspect. In the simulator, a disk that does one thing at a time at 125 MiB a second
is enough: every replica merges at once, each step writes 256 KiB, and the log's next sync waits behind it. p99 then
goes from 0.7 to 2.3 ms. At 2,000 MiB a second it stays within twice. That shows one way to break the promise, and not that the
measured runs broke it in that way.

**The mend.** None has been tried. The next step is to sample the logs' syncs during a real stall, and to compare one shared disk
with folders in memory and with a build that saves nothing.

**The test.** `sim.TestP99StaysWithinTwiceTheUsualDuringACheckpoint`, whose half with the slow disk is expected to fail.

**The cost.** Nothing was changed.
