# 9008: A debt that 0.3 made ended with its key

**Found by** an independent check of upgrades.

**How it showed.** A debt of 400 from 0.3 kept its key's expiry through the activation and a refused `SPEND`. It then vanished, and the overdraft was granted again.

**Cause.** Format 9 marked no debts, and format 10 marks a key only when it pays.

**Mend.** In format 11 any `SPEND` or hold, even a refused one, marks a key that is below zero, if its books were last written in an earlier format and have payments by that balance.
To mark whatever is below zero would be simpler. But then a refused `SPEND` would keep a `TH.SETTLE`'s debt for ever, and shut out a budget that renews by expiring.

**Cost.** That can still happen once, to a key that a `SPEND` paid from and a `TH.SETTLE` overdrew before the activation.

**What is left.** A key that no `SPEND` meets before it expires: K67. It cannot be marked at the activation. `SET k 100 PX ..` with a `SPEND` of 500 that ends in `THEN k`, and with a settle of 500, leave the same counter in format 9, and no books name it.

**Test.** `TestASpendMarksADebtFromBeforeItsFormat`. The case that first showed the bug activates format 10, where it stays. With format 11 in its place it holds.
