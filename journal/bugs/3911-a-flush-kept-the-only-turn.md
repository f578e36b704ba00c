# 3911. A flush kept the only turn

**Found by** an independent check of clients.

**How it showed.** During a `FLUSHDB` of a million keys, another user's `TH.EVENTS`, `TH.BOOKS` and `SCAN` waited 5 s and got `TRYAGAIN`. One reader's `TH.TOP` did the same to another's.

**The cause.** Each kept its process's one turn for all of its pages.

**The mend.** A flush takes a turn for each page. A ranking holds its rows between pages, so that would leave its memory unbounded. Four now run at once, and only one of each user.

**The test** is `resp.TestALongFlushOrRankingLeavesOthersTheirListings`.

**The cost** is the memory of three more rankings, of up to 1,000 rows and a page each. It is not measured. A fifth user's `TH.TOP` can still be refused.

**The same check stopped an edge during such a flush,** and got no reply. Now no page is read once a shutdown is short of time, so the flush gets `UNKNOWN` (`TestAShutdownAnswersALongFlushOrRanking`).
