# 3011. A reserve opened after its settle

**Found by** an independent check of the known issues.

**How it showed.** An edge stalled for 0.3 s with a reserve. The gateway settled at 0 elsewhere, and the reserve then held its amount for an hour.

**Cause.** Only a settle that found its hold left a tombstone.

**Mend.** In format 9 every settle does. That tombstone needs room, and a full store must still answer. So a settle or a transaction that is refused for room goes to a runner. If its commit is refused too, that runs it again, and only checks that there is no hold.
The first version would have split a mixed cluster: a command's conditions name its records by their place in the `Finding`, and a settle had none in format 8. It is now listed without a number.
It also made a transaction of 500 settles too large for the least bounds, which the simulator caught. One of over 64 commands therefore keeps the old rule.

**Test.** `TestScripts/holds`, `TestASettleOfNothingIsAnsweredWhereItsTombstoneHasNoRoom`, `TestConditionsNumberTheRecordsAsFormat8Did`. The models in `TestHoldsAgainstAPlainMap`, `lab/check` and `test/outside` now require the tombstone.

**Cost.** Such a name cannot be reserved for ten seconds. Where the margin for large growth is used up, it stays free as before.
