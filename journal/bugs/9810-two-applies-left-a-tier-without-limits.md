# Two `accounts apply` at once left tiers that neither file had

**Found by** an independent check of the operator's tools, by a model that had not written the code.

**How it showed.** Tiers had two limits. One file kept the first, and another the second. Both ran at once, and succeeded, and the tiers then had no limit at all.

**The cause.** Each sent only the difference from what it had read.

**The mend.** It names every option of a tier, with a removal for each that the file lacks, so one command replaces the tier.

**The test** is `TestOfTwoFilesThatAreAppliedAtOnceTheLaterPrevails`.
