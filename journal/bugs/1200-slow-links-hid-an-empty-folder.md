# 1200. Slow links hid an empty folder

**How it showed.** Found by a tester, on real processes, and then shown by the simulator. It is the case of [1154](1154-one-broken-link-hid-an-empty-folder.md), with the empty folder's messages delayed by 700 ms each way. An hour of keys ended.

**The cause.** The rebooted replicas waited until two seconds after their Join. In that time the machine had to hear that they vote, format its folder, and echo a beacon. A slow disk could outlast that too.

**The mend** is `prolongWait` in `clock/anchor.go`. A replica that has heard of an empty folder, or of an anchor, and has not read its clocks, goes on waiting. The limit is the longest round trip that replicas allow for.
Its beacons say so, by `MayRelapse` while it is `Starting`, so a peer with no link to that machine waits too.

**The test.** `sim.TestAnAnchorWithoutAFolderIsAwaitedOverSlowLinks` fails with either half taken out, and both bugs are planted in `clocks.patch`.

**What is left.** Rebooted clocks give up only what is certainly beyond the anchor's time, so they can stay ahead by its messages' delay: by 0.94 s over links of 0.9 s. That is so whether or not it has kept its folder, and the known issue now says it.

**The cost.** If such a machine is heard and then dies, or cannot hear a majority, the others serve twelve seconds after their Join, where it was two. That is only after all of them have rebooted. No format changes, and the beacons have no new field.

**Since then** the wait [counts from the moment when a majority is heard](1044-waiting-machines-kept-no-time.md), and not from the Join.
