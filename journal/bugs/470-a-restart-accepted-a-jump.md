# A restart accepted a jump

**How it showed.** Most clocks were put two hours forward, wrongly or because they had been slow. Running replicas
[held back](241-every-clock-jumped-forward.md). Once most had restarted, for any reason, time jumped, and keys, holds and ids ended early.

**The cause.** A new process had nothing to compare its calendar with.

**The mend.** It now has two things (`clock/memory.go`).

- A stopwatch beside the marker keeps the last process's time running by `CLOCK_BOOTTIME`. Without a reboot the calendar has no say.
  The test hooks move only the calendar, as setting a clock does, so the tests use the real stopwatch.
- The label holds how far the calendar was ahead of the cluster's time. After a reboot that is taken off. A calendar that was
  behind gets nothing added, since clocks are often set right during a boot.

A replica that reboots among running ones [concedes](471-a-lag-was-made-up-by-a-jump.md) before it is ready, so reboots in turn do not add up.

**What cannot be mended.** Let most machines be off for a minute, and their clocks gain an hour meanwhile. Their disks and clocks are then
just as after 61 minutes, when keys must end. A backup has no machine at all, so a restore is the same. That stays a known issue.

**Tests.** `sim.TestClocksHaveNoSayInAStopWithoutAReboot`, `TestRebootsInTurnBringNoJump`, `server.TestRestartsWithClocksThatAreAheadEndNoKey`
and `beacon.TestAKeyFromWhileARightJumpIsHeldLivesItsTime`. The planted bugs are in `clocks.patch`. Tests that need time to be ahead now move clocks during a reboot.

**The cost.** A restart no longer puts a lagging `TIME` right. That takes a hundred times the lag, or a restore with a negative `--rewind`, which keeps
every key's life. A clock that was ahead, and is set right during a reboot, measures that stop short. There is one write to memory for each round of beacons, and
one of the label whenever the lag has changed by 30 ms. A label with a lag is up to 17 bytes longer. Speed was not measured, and the clocks of macOS were only compiled.

**The attack.** Somebody else followed the runbook on five processes: a founding in 1971, clocks set right, restarts, reboots, a wipe, and restores with
a negative and a positive `--rewind`. A key, a hold and an id kept their lives, except in the reboot that is a known issue. But [a container's own uptime](684-a-containers-uptime-moved-the-time.md) misled the stopwatch, which is mended.

**Since then,** [one machine that stays up](823-a-machine-that-stayed-up-was-outvoted-on-the-time.md) is enough to prevent the jump.
