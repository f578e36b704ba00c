# 3609. A held allowance keeps its key's kind and name

**Found by** an independent check of the mends, as the rest of [3033](3033-what-had-relied-on-the-counter.md).

**How it showed.** A bucket or a window could be made under the name of a budget with only an allowance, and the open calls' closes got `WRONGTYPE`. And the held overdraft of a long key without a plan could not be listed or purged once that key was gone.

**Cause.** Neither has a counter, which alone had the kind and the name.

**Mend.** A missing key with an open advance suits only a budget's commands. A long last key without a plan gets empty books for the hold's life, in place of a counter that anybody could delete. A stand-in, as in [3019](3019-holds-on-deleted-budgets-could-not-be-purged.md), would not do: its release is not ordered with the key's spends.

**Tests.** `TestNoLimitTakesTheNameOfAHeldAllowance`, `TestTheHeldOverdraftOfALongKeyThatIsGoneIsPurged`.

**Cost.** A new limit looks for advances, which hashes a key of over 15 bytes while any is open. Such a long key takes about 110 bytes more. Not measured.
