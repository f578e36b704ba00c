# 4003: Books dropped the periods that were about to return

**Found by** the author of [3510](3510-times-that-a-restore-left-behind.md), as what that left open.

**How it showed.** A key spent its allowance on four days, and a restore went back to before them. All four were granted again, though the backup had them.

**Cause.** Each new period pushed out the one that had been used longest ago. After a rewind, that is the next to come round.

**Mend.** In format 9, periods that lie ahead do not count among the three that are kept. They stay, the soonest first, within the room that books always had a claim to.
Four fit unless nearly all the figures run to billions.

**What no program can mend** is a period that the backup lacks. Take two keys whose last *n* periods are alike, and of which only one spent in some earlier period.
The right answers differ when that period returns. A rewind can reach any period, so books would need a figure for each that there has ever been, and the disk has a fixed bound.

| for such a period | what it costs |
|---|---|
| Take it for spent | After a rewind of a day, a key on an hourly plan gets no allowance for most of a day. |
| Take it for unspent (kept) | The key gets one allowance in each period that really passes. One date has then had two. |

**Tests.** `TestPeriodsThatLieAheadAreKeptUntilTheyComeRound`. `TestAPeriodThatTheBackupLacksHasOneAllowance` is expected to fail.

**Cost.** One more pass over the books when a period begins. Not measured.
