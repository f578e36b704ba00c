# 9003: Naming plans in turn gave an allowance again

**Found by** an independent check of plain keys.

**How it showed.** With periods of 15, 9 and 5 seconds, a key got 2,996 of an allowance of 1,000 in one period. With several long and short calendars it got nearly two allowances a period, for ever.

**Cause.** Lengths that were "alike" shared one record, and that relation is not transitive: 5 is like 9, and 9 like 15. The way back by a length between never looked at the period that was set aside.
And what lead-ins had gained was one sum for all lengths, so a short period paid off a long one's gain.

**Mend.** Each exact length has its own record, with its own gain. See [9000](../9000-a-record-for-each-length.md).

**Cost.** 30 days and `MONTH` now take two of a key's three places, so "three longer periods" comes a little sooner. A close that meets that error goes on in periods that follow the last, and no longer in ones of 27 hours from the epoch.

**Tests.** `TestNoOrderOfPlansGainsOverHalfAPeriod` and `TestNoDetourGivesAPeriodsAllowanceAgain`. `TestTheSearchBeatsFormat10` shows that the search finds the old holes.
