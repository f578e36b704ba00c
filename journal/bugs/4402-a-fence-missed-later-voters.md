# 4402. A fence missed the old cluster's later voters

**Who found it.** An independent check of the operator's tools.

**How it showed.** A standby was cut off, and spares then replaced two of three voters. The standby was promoted and reached all three old addresses. The old cluster served on, and a budget was granted on both sides.

**The cause.** A fence had only the voters that the standby knew of. Those that had become followers took the call, and did nothing.

**The mend.** Whoever takes such a call answers with the newest voters that it knows. The caller fences those too, and keeps them as it keeps any fence.

**What stays.** If none of the addresses that it knows answers, it cannot learn the others. That is the assumption about promoted followers. A process of version 0.2 names no voters.

**The test.** `standby.TestAFenceFindsVotersThatWereChosenAfterTheStandbyLeft`.

**The cost.** Five more calls a second to each of those addresses.
