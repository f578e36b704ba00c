# 1472. Which of the clocks' cases have a proof

The assumptions say that no program can be right in two cases of wrong clocks. Each test that is filed under them was checked for a twin: a history that gives every replica the same disks, clocks and messages, and needs another time.

| test | its twin | covered |
|---|---|---|
| `clock.TestMostClocksAreAheadAtAStart` | All were off for an hour, and two clocks went back. | yes, [470](bugs/470-a-restart-accepted-a-jump.md) |
| `clock.TestASlowClockStartsInABareMajority` | The stop took no time, and two clocks went forward. | yes, [137](bugs/137-a-minority-of-clocks-ended-keys.md) |
| `sim.TestAClockThatRunsSlowInABareMajority` | Both clocks of the other two machines race. | yes, 137 |
| `sim.TestTheOnlyMachineThatStayedUpWasFrozen` | Nothing was frozen, and four clocks went forward in a short reboot. | yes, [823](bugs/823-a-machine-that-stayed-up-was-outvoted-on-the-time.md) |
| `sim.TestFastClocksThatAreSetBackByLessThanTheStop` | The stop was shorter, two other clocks went forward, and the fifth machine was replaced by a fast one. | yes, [982](bugs/982-fast-clocks-were-taken-for-a-lag.md), which leaves out the fifth |
| `sim.TestASlowClockBesideTwoNewDisks` | The stop was shorter and two clocks went forward. Two more were fast before, as only their lost disks said. | yes, below |
| `clock.TestAFounderThatNeverRanAwaitsAnAnchor` | none | [mended](bugs/1470-a-replica-without-a-history-waits-for-an-anchor.md) |
| `sim.TestFastClocksThatRestartRememberWhomTheyHaveSeen` | none | [mended](bugs/1471-a-restart-remembers-whose-clocks-were-fast.md) |
| `sim.TestAnAnchorThatStartsLateIsAwaited` | none that matters | **no**, below |

`clock.TestABareMajorityFoundsAClusterWithAWrongClock` and `sim.TestANewDiskJoinsThoughOneLinkIsBroken` are in the same files, and were known issues of their own already.

In the twins of the fourth to sixth rows most clocks are wrong, so those are the less likely history. The replicas still choose the earlier time, because a key that ends late loses nothing.

## A slow clock beside two empty folders

[1250](1250-the-last-timing-and-checks.md) saw keys end 9.8 s late, and had no test. The simulator shows the same with a clock that goes back by ten seconds.
The twin is a test too, `TestTwoFastClocksBesideTwoNewDisksEndNothingEarly`. Only two clocks move in it, so nothing may end early, and a program that counted the new disks' calendars would fail it.
If the two machines have stayed up and lost only their folders, their stopwatches tell the histories apart. Then no time is lost, as `TestEmptyFoldersOnMachinesThatStayedUpOutvoteASlowClock` shows.

## An anchor that starts late

Three machines boot an hour fast, and may not serve before a fourth has. After two seconds they are anchors. Then a machine that has stayed up starts its replica, and is heard for four seconds before anything is served. An hour of keys ends.

The proof in [1074](bugs/1074-what-is-left-of-the-clocks.md#a-machine-that-stayed-up-and-is-not-heard) is that a majority must answer in the end. But these have answered nothing when they hear it.
[1044](bugs/1044-waiting-machines-kept-no-time.md) says that machines which have waited are believed or are not. They could be believed unless an older anchor is heard. The twin, in which that one was frozen, would then make keys end late, as 823 chooses elsewhere.

That takes two ranks of anchor, with a flag in the beacon and in the stopwatch, and an anchor that steps down. A rule without the flag cannot work, since the true anchor takes the others' time as soon as it hears them.
It has not been built. The case is now a known issue of its own.
