# A spender's keys crashed every replica

**How it showed.** A spender added 421 keys with one hash. Every replica doubled a directory up to 2 GiB, panicked, and did so again at each start, since the keys were in its log.

**The cause.** A key's position was SipHash of its seeded XXH3, so whatever collided in XXH3 collided in the index. There were two ways to that. A watch returned XXH3 digests under the same seed, and 28,500 of them gave the seed away. And without the seed, flipping two chosen bits of a long input leaves XXH3 unchanged about once in a thousand guesses, and `TH.ONCE` told when. The index then had no way to hold more than 420 records of one position.

**The mend.** Both halves, so that either would do:

- Every hash of a client's input is SipHash of all of it, with a key of 128 bits for each purpose. [The list](../../docs/internals/hashes.md) says what each protects.
- A segment splits only as deep as its chunk's size warrants, and further slots go in a sorted list (`table/spill.go`). The panic is gone.

Old seeds count as leaked, so folders of format 5 are refused, and `restore` gives their backups new keys. Their ids keep their old fingerprints, with a mark.

**Found on the way.**

- The chunk of an outcome was a product of its session and number. Varying the top six bits of both put 4,096 outcomes in one chunk, with no secret needed.
- Whoever has the key of the holds' tree can make a list of it: 300 chosen deadlines gave a depth of 300. That key was the leaked seed, and is now a secret of its own.

**Tests.** `table.TestTheIndexHoldsAnyNumberOfEqualPositions`, with a hash of one bit; `quota.TestNoTwoCommandsAreFoundWithOneFingerprint`, which runs the attack without a seed, and first shows that it works on XXH3; `TestEachPurposeHasAKeyOfItsOwn`, `TestNoChoiceOfNumbersCrowdsAChunk` and `TestDeadlinesChosenForAnotherKeyLeaveATreeShallow`; and in `backup`, the tests of format 5 and `TestEachClusterDrawsItsOwnSecrets`. The planted bugs are in `hashes.patch`.

**The cost.** The format is 6, so an earlier cluster must go by way of a backup. A Join and a cover are longer, by about 7 and 32 bytes. SipHash takes about as long as the old pair of hashes for a short key, and some 26 µs for 48 KB, where XXH3 took under one. The benchmarks of `Apply` showed no loss, but ran on a machine too busy to show a small one. A whole cluster was not measured.

**The attack.** The old build was backed up under load, with 7,900 ids around 36 forms of command, some in scripts, transactions and other databases, and with holds and every type. Restored on five replicas, each id gave its first reply: also from a replica that was wiped, and after a second backup and restore. But [an old edge was misread](310-an-early-edge-was-misread.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
