# A rewind granted a member's limit twice in one period

**Who found it.** An independent check of the mends to the operator's tools.

**How it showed.** A cluster in format 10 came back with its clocks 40 days ahead. `restore --rewind` listed nothing, and a member then got 2,000 tokens under a limit of 1,000 for each period.

**The cause.** The records of unset levels had ended with the period, and [the list of what is forgotten](9702-a-rewind-granted-a-day-or-a-period-twice.md) had only daily limits.

**The mend.** If some customer's recorded period ends within the rewind, `restore` lists each tier with a limit for each period, and wants `--repeat-periods`. The usage is in no backup from after the jump, so it cannot be put back.
The first idea was to ask only below format 11, where a jump counts as idle and ends nothing. But a cluster may be activated between the jump and the backup.

**The cost.** It may ask when nothing was forgotten, and it lists such a tier whether or not any member has it.

**The test.** `TestARewindStopsAtAPeriodWhoseMembersMayBeForgotten`.
