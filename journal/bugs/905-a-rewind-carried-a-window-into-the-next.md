# 905. A rewind carried a window into the next

**How it showed.** A daily window was spent, and had 19 s left. After `restore --rewind -1h` its user was refused for 23 more hours. Found by a tester, on real processes.

**The cause.** The restore moved the window's end with every other time, into the next day. A command takes such an end for a changed period, and counts the use so far in the window that it defines.

**The mend.** When the time is put forward, a window keeps its end (`backup/restore.go`). So it is over exactly when the calendar says.

**The test.** `backup.TestANegativeRewindMovesEveryTimeForward`, which failed with the mend taken out by hand. Planted bugs do not reach the processes that it starts.

**The cost.** Such a window ends sooner after the restore than it would have. No format changed.
When the time is put back, the end still moves with it, or a window could last as long as the jump. If that is longer than the period, the use may count once more, in the window after the restore's.
A backup does not hold the period, so a restore alone cannot do better. [Entry 940](940-a-rewound-window-counted-again.md) mends that.
