# A rewind granted a day's limit, or a period's allowance, twice

**Who found it.** Independent checks of accounts and of the operator's tools, and one that followed up their leads.

**How it showed.** A limit of 1,000 tokens a day was used up at 00:30. After `--rewind=1h` at ten, the same day granted 1,000 more. And after a jump of a year, a month's allowance of 100 granted 200, with no question asked.

**The cause.** An account's time moved back with the rewind, also if it was from before the jump, so its usage lay in the day before. In the second case the key's books had ended, and [the check of books](5102-a-rewind-past-the-books.md) saw only those in the backup.

**The mend.** A record whose time is in the day that is restored, or later, moves back no further than that day's start. The first idea was to do that only for the backup's own day, which misses a customer who was idle while the jump passed midnight.

What the state has forgotten cannot be mended, so `restore` refuses without `--repeat-periods`. It now also lists each plan with an allowance whose books can have ended within the rewind. If the rewind passes midnight UTC, it lists each tier and account with a daily limit, since the false new day has cleared the true one's usage.

**The cost.** Usage from the time that was ahead can count against the restored day although it was the day before's. Such a record's buckets refill from midnight. A plan that was deleted or lengthened before the backup cannot be listed.

**The tests.** `TestARewindGivesNoDaysLimitTwice`, `TestARewindStopsAtBooksThatHaveEndedAndAtDaysThatAreForgotten`.
