# 3032. Holds of format 8 lost money after the activation

**Found by** an independent check of the mends.

**How it showed.** A script's `GET` and `SET` turned 120 into -380. And such a hold's close took the allowance that a newer hold had, so 700 of 600 were granted.

**Cause.** Such a hold still shows as a debt, and its close knew nothing of advances.

**Mend.** Its record does not say how much was allowance, so it cannot be converted. A script or a watched transaction that has seen such a balance now gets `ERR` for a `SET` of it, in both formats. To take that `SET` for an add would make money of a renewal.
In format 9 every close leaves an advanced allowance alone if its own balance can pay.

The first form refused only that `SET`, so the rest of a transfer was committed, and it knew only a plain `GET`. A second independent check showed both. Now any read counts, and the whole command is aborted.

**Test.** `TestAScriptCannotWriteBackWhatAHoldOfFormat8HasTaken`, `TestScripts/advances`.

**Cost.** Such a script fails until the balance is no longer negative. The case that showed the bug requires `OK`, and so now stops at the `ERR`.
