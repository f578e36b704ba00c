# An anchor was forgotten, and a slow clock became one

**How it showed.** Found by a tester, on real processes, in an attack on [823](823-a-machine-that-stayed-up-was-outvoted-on-the-time.md).

1. Most machines rebooted with clocks an hour ahead. If just one of them could not reach the machine that had stayed up, or if that one paused for 1.4 s before anybody voted, an hour of keys and ids ended after all.
2. After a power cut, one clock had stood still. It became the only anchor, and held back four right ones. That was new with 823.

**The causes.** What an anchor had said counted only for a second, and only for the machine that heard it. Until they could serve, the others went on telling their peers their own calendars.
And a machine became an anchor if it was not ahead of the settled time, even if it was far behind.

**The mends** are in `clock/anchor.go`. A machine remembers the anchors' time, and runs it on by its steady clock while they are silent. It tells its peers no later time than that, and says that this is not final.
So every majority that includes one machine that has heard an anchor is held back. Nothing is conceded sooner than it was, so a sound anchor that turns up can still overrule a frozen one.
A machine becomes an anchor only once it has caught up.

A first form told the peers that a time was not final only if it had been cut by a quarter of a second. Clocks that were a tenth ahead then became anchors without conceding, which the simulator showed.

**Tests.** `sim.TestAnAnchorCountsThoughItIsNotAlwaysHeard` and `TestASlowClockIsNoAnchorBeforeItHasCaughtUp` fail with the bugs planted, from `clocks.patch`.

**The cost.** An anchor that was frozen now holds the others back even if it dies after they have heard it, so keys may end late by the stop. A process that restarts before it is an anchor forgets what it had heard. No format changes.
