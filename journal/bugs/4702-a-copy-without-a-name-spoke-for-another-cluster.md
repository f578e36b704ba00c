# 4702. A copy without a name spoke for another cluster

**Found by** an independent check of the operator's tools, as a hole in [4007](4007-a-restored-copy-spoke-for-another-cluster.md).

**How it showed.** A restored replica had production's `--replicas-http`, and its peers had not started. Through its address `status` said "healthy", and `activate 9` changed production.

**Cause.** A replica that had yet to learn its cluster's name skipped the comparison.

**Mend.** A voter without a name must find one without a name in the view, since it should find itself. A follower is not in that list, so one without a name still gives the view of the voters that its flag names. So does a copy while production also has a replica without a name.

**Test.** `TestADrillsCopyDoesNotSpeakForTheClusterInItsSettings` now asks before the others start, too. **Cost.** None.
