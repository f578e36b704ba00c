# 4803. The way back from an activation named the wrong release's `restore`

**Found by** an independent check of the operator's tools.

**How it showed.** A cluster's time lagged, and the backup before `activate 9` was asked of one address. The runbook then said to restore it with version 0.2, which refused the file.

**Cause.** Since [3503](3503-a-salvage-forgot-the-lag.md) such a file records an unconfirmed lag, which 0.2 does not know. The runbook had not followed.

**Mend.** Only the runbook changed. It now restores with the new release and `--keep-format`, and then starts the old one. That was run on the finder's cluster, and 0.2 served the keys. The tests of `test/upgrade` run such a folder under the old release, though without a lag.

**Why the file stays as it is.** Version 0.2 takes no byte that it does not know, before a backup or behind it. To leave the lag out would end keys early at any restore, and to record it as confirmed would let one fast clock put the new cluster's time ahead.

**Cost.** The way back needs both releases at hand.
