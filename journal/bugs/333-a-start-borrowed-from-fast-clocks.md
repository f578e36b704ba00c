# A start borrowed from fast clocks

**How it showed.** The cluster's time was an hour ahead of right clocks, from an earlier mistake. Two replicas were down, two had clocks three hours
fast, and the fifth restarted. Time jumped by two hours, and ended what was due in them.

**The cause.** A replica that starts behind the agreed clock [takes itself for slow](137-a-minority-of-clocks-ended-keys.md), and borrows
its peers' calendars to make up for the stop. Here it was right, and they were wrong.

**The mend.** A peer that has kept running has lost no time, so it lends only its floor. Calendars are borrowed only from peers that are starting too.

**What cannot be mended.** If all three start together, they see just what they would after a stop of two hours with one slow clock. That is a known issue.

**Tests.** `clock.TestFastClocksLendNothingToARightOneWhenTimeLeads`, and `TestTwoFastClocksStartWhileTimeLeads`, which is expected to fail. The planted bug is in `clocks.patch`.

**The cost.** None.

**Since then,** what was left here [no longer ends keys early](471-a-lag-was-made-up-by-a-jump.md).
