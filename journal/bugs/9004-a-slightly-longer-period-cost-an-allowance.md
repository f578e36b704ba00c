# 9004: A slightly longer period cost an allowance

**Found by** an independent check of plain keys.

**How it showed.** Periods of 4,000 ms became 4,021. One charge just before the old end stretched the open period to 7,602 ms, with one allowance. From 30 days to `MONTH` it made a row of 39 days.

**Cause.** Any longer calendar stretched the open period to its own next end, so that its allowance could not be had in each of the shorter periods. `DAY` also counted as 27 hours.

**Mend.** The open period keeps its end, and the difference of the mean lengths is added to what the key has gained. Only if that passes half a period is the end moved, by just what was gained. See [9000](../9000-a-record-for-each-length.md).

**Cost.** None that is known.

**Tests.** `TestAChangeToAboutTheSameLengthCostsNoAllowance` and `TestAMoveToSlightlyLongerPeriodsCostsNoAllowance`.
