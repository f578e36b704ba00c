# Two commands had one fingerprint

**How it showed.** A spender found two adds on different keys with one fingerprint, and sent them under one number to two replicas. Each ran the one that it met first, and took the other for a copy. The replicas then gave different answers for good.

**The cause.** The fingerprint was seeded XXH3, which [collides without its seed](144-a-spenders-keys-crashed-every-replica.md). The two commands commute, so nothing put them in one order.

**The mend.** Fingerprints are SipHash, under a key that serves nothing else and whose results no client sees. Even a cluster that is restored from an old backup draws that key at random. Two other hashes that bear on agreement were unkeyed, and are now keyed:

- A merge knew a counter's holds by a hash of its key and generation. With two colliding keys, dropped holds stayed in the checkpoints of the replicas whose files still had them.
- The state's digest was a sum of plain XXH3. A client could have chosen entries whose differences cancel, or used the digest in `INFO` to test guesses at others' keys. A cut now carries that key, so a backup is still verified by itself. With the secrets in each of its cuts, a catalog passed a tiny disk's bound in the simulator, so it keeps them once.

**A collision by chance** would still have made replicas differ, until [entry 491](491-a-collision-by-chance-did-harm.md).

**Tests.** `quota.TestNoTwoCommandsAreFoundWithOneFingerprint`, `TestADroppedSetOfHoldsCannotPassForAnOpenOne`, and `backup.TestSessionsAndIDsOfFormat5RunNothingTwice`.

**The cost.** That of [the new hash](144-a-spenders-keys-crashed-every-replica.md). A merge also hashes every entry with it, which was not measured. A cluster restored from a backup of format 5 has another digest than that backup.

**The attack.** Clients cannot send a commit, which is the only way to choose a fingerprint. `quota.TestACommandWithTheFingerprintOfAnIDRunsNowhere` and `TestReplicasDifferOnlyIfFingerprintsCollideAndTheirDigestsShowIt` force a collision. An id's does no harm. A number's made replicas differ if they met the commands in different orders, which they no longer can.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
