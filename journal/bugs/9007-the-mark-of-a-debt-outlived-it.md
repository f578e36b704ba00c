# 9007: The mark of a debt outlived the debt

**Found by** an independent check of plain keys.

**How it showed.** A key was once overdrawn by a `SPEND`, and later set to a budget with an expiry. When a `TH.SETTLE` overdrew that, it lost its expiry, and `SET NX` never renewed it.

**Cause.** Only a later `SPEND` cleared the mark, since a blind add could not.

**Mend.** In format 11 the mark goes whenever the key is at zero or above: by an add, a `SET`, a close, a refund or a lapse. A mark that format 10 has left on such a key is ignored. See [9006](9006-a-debt-made-a-promotion-last.md) for the adds and the cost.

**Test.** `TestTheMarkOfADebtEndsWithIt`.
