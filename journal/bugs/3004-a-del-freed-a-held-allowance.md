# 3004. A DEL freed a held allowance

**Found by** an independent check of the guards.

**How it showed.** With 100 of 100 held, the key was deleted or expired. A second hold of 100 was granted, and the closes left -100 under a plan with no overdraft.

**Cause.** Only the counter knew what was held.

**Mend.** In format 9 an advance lasts as long as its hold. See [3030](../3030-a-held-allowance-is-an-advance.md).

**Test.** `TestMoneyAddsUp`, `TestScripts/advances`.

**Cost.** That of 3030.
