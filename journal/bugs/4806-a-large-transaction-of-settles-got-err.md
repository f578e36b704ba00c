# 4806. A large transaction with few settles got ERR in a full share

**Found by** an independent check of the mends.

**How it showed.** In a full share, a transaction of 35 KB settled 120 open holds and 8 unknown ones. It got `ERR` and charged nothing. With one settle more it ran.

**Cause.** Only its count of settles made a transaction long. Any other went to a runner when a tombstone had no room, though no commit could hold it.

**Mend.** One of over 341 parts or 16 KiB is long too, and goes the way of [4801](4801-a-long-transactions-settles-close-their-names.md).

**Test.** `TestFewSettlesInATransactionThatNoCommitHoldsRunInAFullShare`.

**Cost.** Such a transaction now closes its unknown names only if there is ample room for all. In a small or nearly full share it may leave a name open that it closed before.
