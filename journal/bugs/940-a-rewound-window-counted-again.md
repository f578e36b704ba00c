# 940. A rewound window counted again

**How it showed.** A daily window was spent at 01:00, and `restore --rewind 3610s` put the time back to ten seconds before midnight. The user's first request came after midnight, and was refused for the whole new day.
Found by a review of [entry 905](905-a-rewind-carried-a-window-into-the-next.md), and then shown on real processes.

**The cause.** The end moves back with every other time, and so leaves the calendar. The next command took that for a changed period, and counted the use in its own window, whichever that was.

**The mend.** Only commands know the period, and only the restore knows when the backup was taken. So the restore writes that into the nanoseconds of the end, which are otherwise zero (`quota/rewound.go`).
The use then counts until the moved end, or the end of the period that holds the backup's time, whichever is first. A refusal changes nothing. A grant puts the window back on the calendar.

**The tests.** `quota.TestARewoundWindowCountsOnce`, with two planted bugs in `rates.patch`, and `backup.TestARewindMovesEveryTimeBack`.

**The cost.** Such a window ends up to a millisecond sooner. If its period is shortened before its first grant, the use may not carry over.
The format is the same, but an older build takes the end for a changed period as before, so do not mix builds after a rewind.

**What follows from moving the time.** The periods before and after a rewind do not line up, so one window has to be short. A user who had spent the limit gets a new one at the moved end, as `reset_after_ms` had promised, and another when the period turns.
After the restore, no period of the calendar grants more than its limit.
