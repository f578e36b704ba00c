# 1470. A replica without a history waits for an anchor

**The problem** is that of [1231](1231-a-founder-took-an-old-cluster-for-new.md). A founder that had never run booted with two others, all three an hour fast. It had no agreed time, so it did not wait for a machine that had stayed up.
It believed the three clocks, caught up, and was then an anchor itself. The latest anchor counts, so an hour of keys ended although the true one spoke in time. The simulator now shows that too.

**Why the first mend broke four tests.** It was put back, with a line that printed who waited. In those tests barriers are an hour apart, so no time is ever agreed. Their replicas restart without a reboot, and have floors from their stopwatches.
Each took the others' floors for a history, none was an anchor, and the copy counted as silent. So all waited for two seconds, which is just what the tests allow.
No original had given way: all four were voters on their own disks, with a coordinator, and only not ready. The test has one message for both failures. The other two tests expect a known issue, which the delay hid.

**The mend** is `hasHistory` in `clock/anchor.go`. A replica without an agreed time waits while a peer that is starting has a floor, unless it has itself gone on from a stopwatch. The four tests pass unchanged.
A real founding has no floors, and waits for nothing. The wait ends when the peers' does, with or without floors, so two such founders beside one that has run cannot wait for each other.

**A wrong guess.** The plan was to leave new disks out, as 1231 suggests. But they had the same bug. One takes the time from three rebooted peers at once, and is an anchor once it has caught up: an hour of keys ended.
So they wait too. That delays nothing in a cluster that serves, since there they hear an anchor.

**A first form that failed.** A founder that waits has no floor. In a bare majority nobody then counted as booted, and a jump of all clocks during a [prolonged wait](1200-slow-links-hid-an-empty-folder.md) was followed, which it had not been before.
It showed only once the founder was slow to catch up. Now any wait beyond the first two seconds counts as booted.

**Tests.** `clock.TestAFounderThatNeverRanAwaitsAnAnchor` is a plain test, which also requires the wait to end. `sim/latecomers_test.go` has the three histories. Five bugs are planted in `clocks.patch`.

**The cost.** Such a replica is ready with its rebooted peers, and not two seconds before them. No format changes.
