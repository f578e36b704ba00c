# 3702. A parent refilled its damaged child

**Who found it.** An independent check of the mends of voters had the lead. A try on real processes showed it.

**How it showed.** A child of one replica acknowledged a write, and was killed before its first checkpoint. One bit of its label rotted. At its next start it erased its folder and followed the parent, so the write was gone.
A salvage of such a folder gave the parent's slots, without the write, and exited with 0.

**The cause.** Without a label, a folder is known by its saved state, which was still the parent's. A salvage lacked the number of the disk, by which the log names the child's founders.

**The mend.** A founder puts the child's name in its record of the standby, ahead of its first vote. A damaged folder goes by that until its saved state is the child's. So only the child may refill it, and a lone one waits for an operator.
A salvage takes the disk's number from the log's secret, which is the same.

To save a checkpoint before the child serves would need no record, but would hold up the moved keys for as long as that takes.

**The test.** `groups.TestAChildWhoseLabelRotsBeforeItsFirstCheckpointIsNotRefilledByItsParent`.

**The cost.** One small file is written and synced before the child's first answer. That was not measured.
