# 9014: A raise that could never fit was told to wait

**Found by** an independent check of accounts.

**How it showed.** A call held 800 of a limit of 1,000 a day. Its raise to 1,500 was told to wait 1,000 ms, and so a caller repeated it until the hold lapsed.

**Cause.** The wait was worked out for the increase alone, as if the call's own hold would end meanwhile.

**Mend.** In format 11 it is worked out for the whole amount, for limits and for money. That costs nothing. A `TH.HOLD` on keys is right as it is, since a new window does not count what the old one holds.

**Test.** The last story of `state/account/testdata/stories/calls`. The model in `accountcheck` has the same rule, and knows no formats. So beside the previous release its traffic raises only `units`, which have no limit.
