# 1471. A restart remembers whose clocks were fast

**The problem** is that of [1202](1202-a-restart-forgot-who-had-been-seen.md). A fast machine's new process named every silent machine as one that may not lend. When its clock was set right in a power cut, time lagged by the whole cut.
To go on from the label instead is safe only if the cluster lost no time while the process was down.

| a new process goes on from the label if | the lag of 1202 | time is lost, and this machine is frozen for as long; the peer that conceded is right | that peer was fast before | that peer is slow |
|---|---|---|---|---|
| never, as in 0.1 | 60 s | safe | safe | safe |
| its own lead is as before (1202) | none | ends keys 19 s early | not run | not run |
| also, only those lag that the label names as fast | none | safe | 19 s early | 19 s early |
| also, the rest of a majority show the cluster's time on their calendars | none | safe | safe | safe |

**A wrong guess.** 1202 expected the names to be enough. But a peer that was fast looks the same after it has conceded, and a slow one never shows a lag.

**The mend** is the last row, in `goOnFromLabel` of `clock/memory.go`. Had time been lost, those calendars would be ahead of it now, unless each had lost just as much.
A majority that is frozen together for equally long deceives a process that keeps running too, so a restart adds no risk. Until it has those witnesses the new process names everybody, as before.
It gives the label up for good if meanwhile it sees a concession, a longer lead or another peer that lags. After a reboot it never goes on from it.

**The format.** From format 8 the label ends with one more byte, if some peer is fast. A label of format 7 is 0.1's, byte for byte. It names no fast peers, so a restart beside one still forgets until format 8 is activated.

**Tests.** `sim.TestFastClocksThatRestartRememberWhomTheyHaveSeen` is a plain test. `TestARestartedFastClockBorrowsNothingFromBeforeItsStop` is unchanged, and `TestARestartedFastClockTakesNoWrongClockForAWitness` has the last two columns.
`clock.TestANewProcessGoesOnFromItsLabelOnlyIfNothingHasChanged` and `replica.TestALabelNamesFastClocksOnlyFromFormatEight` have the rest. Nine bugs are planted in `clocks.patch`.

**The cost.** The label is also written when the set of fast clocks changes. A restart without enough right clocks in sight still forgets, and must: it sees just what it sees in the last two columns.

**A seed that was dealt anew.** The label's new writes shift the simulator's draws, and strict seed 334 then failed: a command ran 6.9 s before an earlier one was proposed. It fails alike with the rules of this entry and of 1470 taken out.
A clock had gone back in a power cut, and a bare majority went on from the agreed clock, as the assumptions allow. The check of commands' times did not allow for that.
