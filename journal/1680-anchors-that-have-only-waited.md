# 1680. Anchors that have only waited are tentative

**The problem** is the last part of [1472](1472-which-clock-cases-have-a-proof.md). Three machines boot an hour fast, wait for a fourth, and become anchors. The machine that stayed up then starts, and takes their time, since the latest anchor wins. Nothing had been served.

| option | result |
|---|---|
| become an anchor only by serving | built in 1154; it broke the two cases of [1044](bugs/1044-waiting-machines-kept-no-time.md) |
| the earliest anchor wins | not built: one frozen machine would hold back four right ones |
| an anchor steps down | not built: it stops writing its stopwatch, so a restart would bring back the time that it had conceded |
| two ranks, and nobody steps down | chosen |

**The mend.** An anchor is tentative until a barrier agrees on a time that it had while it was in step. If a tentative anchor is certainly a quarter of a second ahead of all the firm ones, the old rule is applied to those alone.
An overruled anchor tells no more than the firm ones have, and concedes as any rebooted machine does. Commands wait for that barrier, and after it a late anchor is behind the agreed clock, so it is ruled out as before.
The rank is one flag in the beacon, in the answer of a machine without a folder, and in the stopwatch. Format 7 cannot carry it, so there every peer passes for firm.

**A wrong guess.** The first form made an anchor firm as soon as commands need not wait, which is within two seconds of the agreed clock. But a machine whose calendar has gone back starts at the agreed clock.
`TestFastClocksThatBootRightLoseNoTime` then lagged by 67 s. Now a barrier must really pass.
The second form ignored tentative anchors whenever a firm one was heard. Right clocks then lagged by a message's delay, and over links of 700 ms two replicas never served.
In the third, overruled machines still called themselves anchors. They told the firm one's time plus their leeway, it followed them, and time gained 10 ms with each beacon.

**Tests.** `TestAnAnchorThatStartsLateIsAwaited` has eight cases, with restarts, lost folders and a broken link, and two planted bugs.
Five older planted bugs were then no longer caught, since a later overruling makes up for most of them. Two tests now run in format 7 as well, and the wait for a concession has a test of its own.

**The cost.** Clocks that booted less than a quarter of a second fast are not overruled, since a firm anchor on a new disk may itself be behind by a delay. If the late machine was frozen, keys end late, as [823](bugs/823-a-machine-that-stayed-up-was-outvoted-on-the-time.md) chose for one that is heard at once. Once the others have served it is too late, which [1074](bugs/1074-what-is-left-of-the-clocks.md) proves.
