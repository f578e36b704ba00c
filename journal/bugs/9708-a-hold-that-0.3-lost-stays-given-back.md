# A hold that 0.3 lost stays given back

**Who found it.** [The mend of the loss](../5000-a-hold-finds-its-counter-without-books.md) foresaw it. An independent check that followed up earlier leads showed it on real processes.

**How it showed.** A hold had all 50 of a long key's balance. Version 0.3 restarted, settled the key's other hold, and saved. After the upgrade, a debit of 50 was granted while the hold was open.

**The cause.** That version saved the counter without its set of holds. The hold's record still names the set.

**It is not mended, and no load can mend it.** The idea was to give such a counter its set back. But `DEL` drops a counter's holds on purpose, and leaves their records too. Two histories were run on the real 0.3:

| after the hold | the right answer to a debit of 50 |
|---|---|
| a restart, and the other hold is settled | refused |
| the other hold is settled, `DEL`, and `SET` to 50 | granted |

Their backups had the same five entries, apart from the moments at which the two runs opened their holds, and each cluster's own hash of the key. In both the counter has 50, no set, and no time of a last write. To put the hold back would take 50 from the second key, and its close could then refund money that was never there.

**What bounds it.** It ends with the hold, which lasts at most `--max-hold-life`.

**The test.** `TestAHoldThatVersion3LostLooksLikeOneWhoseCounterWasDeleted` shows that the two states have the same digests, and expects the bug as K120.
