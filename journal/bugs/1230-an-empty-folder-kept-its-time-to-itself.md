# 1230. An empty folder kept its time to itself

**How it showed.** Found by a tester, on real processes. Two machines of three rebooted with clocks an hour ahead. The third stayed up on an empty folder, and its link to one of them was cut. An hour of keys ended, although the other heard it all along.

**The cause.** It sent beacons only once it had a folder, which takes hearing a majority of the others vote.

**The mend.** A replica without a folder answers each beacon with what its stopwatch has for that beacon's cluster, if it was an anchor there (`beacon/kept.go`).
The answer echoes the beacon, so its delay is known. It limits the time as any anchor's does, and counts towards no majority.
A first form changed nothing: the answer was read by its format, and a replica without a folder need not know one. It is now the same in every format, like a vacancy.

**The test.** `sim.TestAnAnchorWithoutAFolderThatHearsNoMajority` was expected to fail. It now passes, with more cases, and its bug is planted in `clocks.patch`.
120 drawn starts, with cut and slow links, kills and freezes, were simulated with and without the mend. All that served without it served with it, at most a second later.

**What is left.** Some machine of each majority must have a link to it that works both ways. That is as for any anchor, and is in the known issue.

**The cost.** If that machine was frozen, time now lags by up to the stop in these starts too, as [823](823-a-machine-that-stayed-up-was-outvoted-on-the-time.md) chose. There is a new kind of frame, and the peers' wire version is 18.

In one of those 120 starts, with or without the mend, a replica with a fast clock restarted while the machine that had stayed up was seconds away from its peers. It did not become ready in five minutes, while two others served
and nothing ended early. We did not trace that. It fits the known issue of replicas that are seconds apart, one of whose clocks is wrong.
