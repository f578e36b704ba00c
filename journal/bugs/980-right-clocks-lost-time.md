# Time fell behind although every clock was right

**How it showed.** Found by a tester, on real processes, once. In a mix of partitions, pauses and lost disks on a very busy machine, the cluster's time fell 130 ms behind, and came back at 1%.
For eight seconds windows and keys ended late. The logs show a replica that had just started on an empty folder, and links that had failed a second before.

**The cause.** A bare majority goes by its earliest machine, and the others concede the rest for good. That is sound only if a machine with a right clock is never early.
Nothing tested that: the simulator asked only that time never gains. A new trial harms everything but the clocks, and then requires that time is right within 30 ms.
One seed in ten failed, also before the latest changes to the clock. There were four ways, and the logs fit the first two.

| what was behind | the mend |
|---|---|
| A machine on a new disk took the time from its peers' messages, late by their delay, and did not believe its calendar. | It believes its calendar if a majority of the others may have reached that (`clock/blank.go`). |
| A peer counted as a voter for two seconds of silence, and as a clock for one. In the second between, time was conceded to a replica that had only just started. | Only voters whose clocks are read make the majority that is worth a concession. |
| When a link grew slow, an anchor's beacon looked like one from before a reboot, and its time was taken as exact. This came with [823](823-a-machine-that-stayed-up-was-outvoted-on-the-time.md). | The echo in the same beacon gives the upper bound. |
| The stopwatch was set after the beacons had been sent, to the time from before. The next process was behind by any pause between the two. Found by reading. | The time runs on until it is stored. |

**Tests.** `sim.TestRightClocksLoseNoTime` is the trial. The four rows have `sim.TestANewDiskBehindSlowLinksLosesNoTime`, `beacon.TestNothingIsConcededToAReplicaThatDoesNotVote`,
`clock.TestNothingIsConcededToAnAnchorsDelay` and `beacon.TestAPauseAfterTheBeaconsTakesNothingFromTheNextProcess`. Each fails with its bug planted, from `clocks.patch`.

**What is left.** A replica on a new disk may get to vote while it has read only the rest of a bare majority. Those may have been away while its former disk conceded an hour, so it cannot believe a calendar that agrees with theirs.
It goes on from the agreed clock, which is up to about a second old, or older after a stop. The trial met that once in some 1,300 seeds, and does not judge a run in which it happens. It is [a known issue of its own](1042-a-new-disk-put-time-behind.md).

**The cost.** If time lags by less than a message's delay, a machine on a new disk is ahead by that much until quicker messages show it, as any that has rebooted may be. No format changes.
