# 3019: Holds on deleted budgets could not be purged

**Found by** an independent check of disks.

**How it showed.** Holds on budgets with long keys filled a store, and the budgets were deleted. No purge removed the holds, so a store with no keys stayed full until they lapsed.

**Cause.** A hold's record has only a digest of a long key. A release names the key, and nothing knew it any more.

**Mend.** In format 9 a listing gives such a draw a stand-in for its key, made with the cluster's secret, and the purge releases it by that.
Letting `TH.FORGET` look for the counter was the first idea. But it is not ordered with the commands on that key, so replicas could answer differently.

**Test.** `TestHoldsOnDeletedBudgetsWithLongNamesCanBePurged`.

**Cost.** None for other commands.
