# 4200. A large transaction gets its step from a WATCH

**Found by** an independent check of the mends, in [3616](3616-what-the-mends-of-sets-and-room-left.md).

**How it showed.** In format 8 with a plan, a transaction of a `SET` and 600 other commands got `ERR`. Version 0.2 ran it.

**Cause.** It went to a runner for its step, and no commit could hold it.

**Mend.** A command that may be that large is logged as it is, behind two `WATCH`es in the same batch. The single one of [3031](3031-format-8-still-made-strays.md) failed because it was chosen fast, ahead of its `SET`.
Now the first is there only to conflict. The second has all the keys that are set. Neither it nor the transaction can be voted clean, and an extension of either release takes the rest of a batch in one piece.

**Rejected.** An op with a step inside the transaction changes its fingerprint, so a copy through a replica of 0.2 would run twice.

**Tests.** `sim.TestInFormat8ALargeTransactionWithASetRunsJustBehindItsStep`, `TestATransactionThatIsTooSmallForStepsFitsInACommit`.

**Cost.** The keys that are set are logged twice, and the transaction waits for the coordinator.

**What stays.** A lane of the least bounds has no room for 64 KiB twice. Such a transaction still goes to a runner. `TestALargeTransactionWithSetsHasItsStepsInTheLeastBounds` is expected to fail.
