# 9032: A charge by INCREX made an overdrawn promotion last

**Found by** an independent check of [9006](9006-a-debt-made-a-promotion-last.md).

**How it showed.** `SET k 100 PX 3000`, a `SPEND` of 101, `INCREX k BYINT -1` and a `REFUND` of 101 left 99 for good. So did `INCRBYFLOAT`. `GETEX` with an expiry and `APPEND` turned out to do the same.

**Cause.** Commands on strings commit a counter's new value as a `SET`, which ends a parked expiry.

**Mend.** On a counter with a parked expiry they commit the difference, as they already did beside open holds. So they follow the rules of a charge or a top-up. Only format 11 parks an expiry.

The other way was to let a `SET` with `KEEPTTL` keep the parked expiry if it lowers the balance. But a key in debt shows no expiry, so these commands commit a plain `SET`, and users' own `SET` would have had one more rule.

Beside open holds, `GETEX .. PERSIST` and `SET .. IFEQ` had the opposite mistake: they kept the parked expiry. They now end it, as `PERSIST` and `SET` do.

**Cost.** One more look at the draft when a script reads a string.

**What is left.** `RENAME` deletes one key and sets another, and no op can carry a parked expiry over. To refuse it for a key in debt would break programs. So a rename there and back makes the key anew, which is K66. The same check found that K66 needs no top-up, since a charge or a reserve of nothing makes an expired key anew too. Its entry now says so, and it has a second test.

**Test.** `TestChangingADebtAsAStringMakesNoCreditLast`.
