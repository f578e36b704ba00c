# 341. A reader failed a bucket's watchers

**How it showed.** A read-only user's `TH.INSPECT` with a rate made another user's `EXEC` answer nil, if that watched the bucket. It was [157](157-a-reader-was-a-writer.md) by another route.

**The cause.** What is left in a bucket moves with time, so a look must record its time, or a take with an earlier stamp could contradict it. That time was also the key's version.

**The mend.** A marked bucket keeps its version apart from its time, in the word that otherwise holds its rounding. Looks and refused takes move the time and leave the version.

Reading this code showed one more fault. A refused take at a much faster rate could round a bucket's debt to nothing. That removed the key without a step, perhaps at the very time of its mark, and the watcher missed it. Such a debt is now a nanosecond at least.

**The test.** `quota.TestAReaderOfABucketLeavesItsVersion`, `quota.TestNothingThatAReaderSendsChangesAVersion` and `quota.TestWhatChangesAVersion`.

**The cost.** A `WATCH` of a bucket delays its refill by less than a nanosecond. No record is larger than it could be before.
