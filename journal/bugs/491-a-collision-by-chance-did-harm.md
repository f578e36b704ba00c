# 491. A collision by chance did harm

**How it showed.** `keyed.Weaken` leaves every keyed hash four bits. Under it:

- Two adds with one number and one fingerprint made replicas differ, since each ran the one that it met first.
- A quarter of the simulator's seeds with scripts lost an update. A commit knew what it had read by a digest, and missed a change.
- By reading: the scrub kept a set of hashes, so two entries with one hash made a sound chunk differ from itself.

With whole hashes each takes a chance of one in 2⁶³.

**The mend.**

- Commands with one session and number conflict, whatever their keys (`command.Command.Slot`). So all replicas meet the same one first.
- A commit spells out what it has read (`quota/facts.go`). It has no room for a long value twice, so 192 bits of SHA-256 stand for one. The time of a value's last write would not do instead: a draft only predicts that for its own writes, and a rival's may land at the same time.
- The scrub compares whole entries.

**What a collision can still do.** A client that gives one id or number to two commands gets the first's reply for the second, in place of an error, alike on every replica. To end that, each would have to keep its whole command.
A merge may keep holds that were dropped, which loading ignores, and which costs that replica a rebuild. A comparison of digests may miss a difference.

**Tests.** `sim.TestReplicasAgreeThoughFingerprintsCollide`, `TestSeedsWhoseHashesCollide` and `TestScriptSeedsWhoseHashesCollide`, and the three in `quota/collisions_test.go` that weaken the hashes.
The seeds give no id to two commands. The hostile seeds and those of tenants cannot run so: all their keys fall in a few chunks, which rightly refuse them. Two planted bugs are in `hashes.patch`.

One of about 1,800 such seeds failed with no wrong answer. It had found [a repair that never ended](660-a-repair-waited-for-room-that-nobody-made.md).

**The cost.** One more hash and one more entry in the pending set for each numbered write, which was not measured. A hedged add now takes the classic path, as a hedged debit always did.
In a commit, a missing key takes 5 bytes less and a counter about the same, but a rate limit or a long value takes up to 27 more, which [at first refused large commands](662-what-a-command-could-read-depended-on-the-values.md).
Commits in an older log are still judged by their digests. Replicas from before and after cannot be mixed, and the links refuse that.

**The attack.** It found the two bugs that are linked above. A stronger fingerprint is not cheap: it would add 16 bytes to every id and outcome, in memory and in backups, and a SHA-256 to every numbered write.
