# 3003. A SET during a hold made money

**Found by** an independent check of metering.

**How it showed.** A balance was set to 500 while a call held 100 of its allowance. After the close it was 600. A `SET` could also drop an ordinary reserve.

**Cause.** The hold took the allowance from the counter, and gave it back to the new balance. The guard against that went by one sticky bit and the sign.

**Mend.** Format 9 keeps what is held of an allowance out of the counter. See [3030](../3030-a-held-allowance-is-an-advance.md).

**Test.** `TestMoneyAddsUp`, `TestScripts/advances`.

**Cost.** That of 3030.
