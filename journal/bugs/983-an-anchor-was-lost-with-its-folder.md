# An anchor was lost with its folder

**How it showed.** Found by a tester, on real processes, in an attack on [981](981-an-anchor-was-forgotten.md). Four machines rebooted with clocks an hour ahead. The fifth stayed up, and started on an empty folder. An hour of keys and ids ended.

**The cause.** The machine's stopwatch still had the time, but it counted only for the folder that had set it. And a replica was no anchor without an agreed clock, which a new folder lacks.

**The mend.** An anchor's stopwatch also names its cluster. A new folder of that cluster takes the time from it, and is an anchor from its first beacon. A restored cluster has another name, and takes nothing.

**Test.** `sim.TestAMachineThatStayedUpHoldsBackRebootedClocks` has the case, and fails with the bug planted, from `clocks.patch`.

**What is left.** An empty folder sends no beacons until a majority of the others votes. If they get there more than two seconds after they first hear each other, they have heard from no anchor, which is the known issue of clocks that move forward.

**The cost.** The stopwatch's file is eight bytes longer. One from an earlier build is ignored, so for the time the first start of this build counts as a reboot.

**Since then,** they [wait for it](1071-rebooted-clocks-did-not-wait-for-an-empty-folder.md).
