# Two releases rewound one cluster to different states

**Who found it.** An independent check of the mends to the operator's tools.

**How it showed.** A group's followers were promoted with `--rewind`, some by 0.4 and some by 0.5. The outvoted one logged that its state differed, and blamed its memory.

**The cause.** The mends to [versions](9701-a-rewind-brought-back-older-tiers.md) and [days](9702-a-rewind-granted-a-day-or-a-period-twice.md) changed what a rewind writes, and not the name under which it founds.

**The mend.** A rewind by 0.5 founds under another name, so the folders refuse each other, and the runbook asks for one release.

**The cost.** That holds also where both releases would have written the same state. To tell those cases apart would have been one more rule to keep right.

**The test.** `upgrade.TestBothReleasesFoundOneClusterOnlyWithoutARewind`.
