# 3614. Exhausted ignored an overdraft

**Found by** an independent check of the core.

**How it showed.** With `SPEND month n PLAN pro THEN prepaid`, the prepaid key was reported `exhausted` at 0, with the whole overdraft left, and not when that was gone.

**Cause.** Only a key with a plan was judged with its credit, and the overdraft goes to the last key.

**Mend.** In format 9 that key is judged with it too.

**Test.** Two stories of `TestWhatIsAnEvent`.

**Cost.** None.
