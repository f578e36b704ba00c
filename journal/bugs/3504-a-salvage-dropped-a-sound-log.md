# 3504: A salvage dropped a sound log

**Found by** an independent check of leads in the core.

**How it showed.** With one bad bit in `label`, or a full destination, a salvage left out 70 acknowledged debits, printed a line, and exited with 0.

**Cause.** It took every error of its working copy for a log that cannot be replayed.

**Mend.** Without a label it replays the log as a follower does, which needs no id. The log has its own secret, so no second copy of the salt is needed. An error at the destination always fails it.
Damage in the log fails it too, unless the operator gives `--partial`. It then keeps every command before the damage, where it used to keep none.

**Tests.** `TestASalvageNeedsNoLabelToReplayTheLog`, `TestASalvageThatLacksCommandsFailsUnlessItMayBePartial`.

**Cost.** A salvage always needs room for a copy of the folder.
