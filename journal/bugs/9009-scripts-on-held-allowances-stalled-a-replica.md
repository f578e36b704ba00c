# 9009: A reader's scripts on held allowances stalled a replica

**Found by** an independent check of plain keys.

**How it showed.** 500 scripts, each reading 100 of 50,000 keys with held allowances, took 32 s. Other users' debits waited 1 to 2 s, again and again.

**Cause.** After each task, a draft summed the advances of every key that it had so far, on the thread that applies all commands. A job of 512 tasks was so quadratic. It then ran only a few of them, and loaded the rest again.

**Mend.** A load sums only the keys that it reads for the first time, and those of the holds that it copies. A job takes no more tasks once it has 8,192 records.

**Cost.** A job of tasks with over 16 keys each may be shorter.

**Test.** `TestALoadOfHeldAllowancesTakesNoLongerInAFullDraft`.
