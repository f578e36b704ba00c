# A machine that stayed up was outvoted on the time

**How it showed.** Found by a review of what [470](470-a-restart-accepted-a-jump.md) had left, and shown by the simulator. Three machines of five rebooted, and came back with clocks an hour ahead.
Time jumped, and an hour of keys, holds and ids ended, although the other two had been up throughout and knew better.

**The cause.** Every machine had one voice, whether it had measured the stop by its steady clock, which nobody can set, or only by its calendar.

**The mend** is in `clock/anchor.go`. A machine that has had the cluster's settled time since it booted is an anchor, and says so in its beacons. Time is no later than the latest anchor has it.
The others then concede as they do to a bare majority, and their labels remember that. A majority without an anchor waits two seconds for the silent machines. An anchor that is behind the agreed clock does not count.

Four first forms failed. A machine became an anchor as soon as it had found a time, so a slow clock that had started in a bare majority held back all five. Then it became one only when its stamps were up to date,
which over slow links they never were while an anchor held them back, and it never served.
And it became one in the moment when it had conceded, while its peers still had echoes of its later time, and so took that for an anchor's (strict seed 8). It now waits a second.
Last, a late beacon from before a reboot made the next process's calendar pass for an anchor's. An anchor now counts for no more than its own beacon says.

**What cannot be mended.** In each of these, two histories give every replica the same disks, clocks and messages, and need different times.

| the replicas see | one history | the other | they choose |
|---|---|---|---|
| all have rebooted, and most clocks are an hour further on | they were off for an hour | the clocks were put forward | the later, or every power cut would make keys end late |
| the rebooted clocks are further on than every anchor | the anchors were frozen | the clocks were put forward | the earlier, which ends nothing early |
| in a bare majority, one clock is behind or runs slow | it is wrong | the other two are | [the earlier](137-a-minority-of-clocks-ended-keys.md) |
| the same at a founding | it is wrong, perhaps by decades | the other two are | to wait, since no agreed time limits the error |

**Tests.** `sim.TestAMachineThatStayedUpHoldsBackRebootedClocks` and the others in `anchor_test.go`, with planted bugs in `clocks.patch`. The trial of lags now also reboots all but one, and sets any clocks.
`TestRebootedClocksGainNothingOverAnyNetwork` adds loss and late beacons. `server.TestAMachineThatStaysUpHoldsBackClocksThatRebootAhead` uses real processes. `TestTimeRunsAfterAJumpForwardIsCorrected` needs a jump, and so now reboots all.

**The cost.** The second row is new: if every machine that stayed up was frozen while the others rebooted, time now lags by up to the stop, where it was right. Keys then end late, which loses nothing.
`sim.TestTheOnlyMachineThatStayedUpWasFrozen` is expected to fail. A majority that has rebooted without the rest is ready two seconds later. A beacon has one more flag, and the peers' wire version is 15. Speed was not measured.
