# 3034. A fold of two cuts could drop a hold

**Found by** reading, in two independent checks.

**How it showed.** Only in a unit test. A replica that folded a state while fetching it could drop a hold or a page that was made between two cuts.

**Cause.** The filter told cuts apart by their moments, and two between the same barriers share one.

**Mend.** It is given each cut's number.

**Test.** `TestAHoldOutlivesAFoldOfTwoCutsThatShareAMoment`.

**Cost.** None.
