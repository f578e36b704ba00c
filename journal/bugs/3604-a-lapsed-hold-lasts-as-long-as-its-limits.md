# 3604. A lapsed hold lasts as long as its limits

**Found by** an independent check of the known issues, as the rest of [3006](3006-a-close-after-an-outage-counted-twice.md).

**How it showed.** A close two days after its hold had lapsed counted 80 for 40 in a window of ten days.

**Cause.** The record was kept for a day at most.

**Mend.** The cap is gone. The record's three bytes count hours beyond 97 days. A sum of unclosed amounts in the limit was rejected: a close that never had a hold would draw on it, and go uncounted.

**Test.** `TestALateCloseCountsOnceForAsLongAsItsLimitRemembers`. `lab/check` has lost the cap too.

**Cost.** A call with a monthly window that is never closed keeps its few hundred bytes for up to a month, and not for a day. A million such take about 400 MB. `TH.PURGE IDS` frees them.
