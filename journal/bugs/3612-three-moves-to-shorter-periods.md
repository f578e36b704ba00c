# 3612. Three moves to shorter periods

**Found by** an independent reading of [1996](1996-a-day-between-two-months.md).

**How it shows.** A key moves from periods of an hour to ten minutes, then to 100 s, then to 10 s. A plan of 200 s then gives it 10 of 100, where 99 are due.

**Cause.** The books have two places for such moves, and the second joins the latest end with the most that was drawn. It errs only towards refusing.

**Not mended.** Periods may have any length, so more places would only move the bug, and make every key's books count for more.

**Test.** `TestBooksRememberEachMoveToShorterPeriods`, which is expected to fail.

**A lead that did not show:** that what an expired balance had paid is charged again to the next period's allowance. [3030](../3030-a-held-allowance-is-an-advance.md) had mended it, and `TestWhatAnExpiredBalancePaidIsNotChargedToTheNextPeriod` now holds that. A hold of format 8 is still charged so, since its record does not say what was allowance.
