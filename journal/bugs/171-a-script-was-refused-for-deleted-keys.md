# 171. A script was refused for keys that were gone

**How it showed.** Twelve long strings were deleted, and the next script on those keys was still refused because they held over 512 KiB.

**The cause.** A runner reads its own replica's state, which may be old. Every other reply is checked by a commit, but this refusal expected nothing of its keys.

**The mend.** The refusal's commit expects the records that filled the draft. If one has changed, the script is read and judged again. Any other abortion went unchecked in the same way if the names of its keys left no room in the commit for the error, so that room is now kept.

**The test.** `script.TestARefusalForSizeStandsOnlyWhileTheKeysAreLarge` and `quota.TestReadsThatFitACommitFitItsAbortion`.

**The cost.** Each replica hashes about 512 KiB for such a refusal. Not measured. The names of a call's keys may take about 500 bytes less, of 64 KiB.

**The attack.** Somebody else read the refusal's way to the log, and found no reply that escapes its check. They ran no new case.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
