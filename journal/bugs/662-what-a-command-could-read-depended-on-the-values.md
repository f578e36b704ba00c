# 662. What a command could read depended on the values

**How it showed.** By reading, and then in a test. A script that names 1,024 keys of 48 bytes was refused as too large if they held long values, and not if they were missing. It used to run in both cases.
Worse, that refusal is the one that no commit can check, since the reads do not fit in one. A replica that lagged could give it for values that were long gone.

**The cause.** A commit had begun to [spell out what it has read](491-a-collision-by-chance-did-harm.md), in up to 27 bytes more for each key than a digest took.

**The mend.** If there is no room for that, the commit names its records without their facts, and the last carries 192 bits of the SHA-256 of all (`quota/facts.go`).
That size depends on the names alone, and is less than it was with digests.

**The test.** `quota.TestHowManyKeysACommandMayReadDoesNotDependOnTheirValues`, with two planted bugs in `hashes.patch`. `TestReadsThatFitACommitFitItsAbortion` looks for the limit where it now is.

**The cost.** Such a commit is put together twice. If it fails, nobody knows which key has changed, so one that insists holds back the writers of all its keys.
