# 4970: A loader that began in a stall crawled

**Found by** `test/outside -secure`, once, on overloaded cores ([4600](../4600-the-long-suites-in-format-9.md)). A pipeline got about 215 replies a second for six minutes.

**Cause.** Loaders make way for slow users, but keep a third of the rate that they had when that began ([1873](../1873-loaders-make-way.md)). That rate is measured once.
For a loader that begins in a stall it is almost nothing, so its window falls to one command, and stays there while anybody is slow.
215 a second is one command in each round trip of 4.6 ms. That this was the cause of that run is inferred: it left no record of the window.

**Mend.** A stall is one long interval, and now counts as one of the usual length. In the model, such a loader went from 444 a second to about 2,000, where a third of its starting credit in each interval is 2,133.

**A first mend** made that a floor for every loader: 17,000 commands a second at an edge. An independent check showed that loaders of costly scripts never reach it, and so no longer made way. Another user's median went from 4 to 8 ms to 12 to 14.

**Not chosen.** Lifting the window now and then would find the true rate, but each such trial makes the other users late.

**What is left.** A loader that begins in an overload, with little credit, may still keep a low rate. That has not been seen.

**Test.** `TestALoaderThatBeginsInAStallDoesNotCrawlAfterIt`, with a planted bug.
