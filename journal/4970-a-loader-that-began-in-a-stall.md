# 4970: A loader that began in a stall crawled

**Found by** `test/outside -secure`, once, on overloaded cores ([4600](4600-the-long-suites-in-format-9.md)). A pipeline got about 215 replies a second for six minutes.

**Cause.** Loaders make way for slow users, but keep a third of the rate that they had when that began ([1873](1873-loaders-make-way.md)). That rate is measured once.
For a loader that begins in a stall it is almost nothing, so its window falls to one command, and stays there while anybody is slow.
215 a second is one command in each round trip of 4.6 ms. That this was the cause of that run is inferred: it left no record of the window.

**Mend.** The rate counts as at least a starting credit in each interval. So loaders keep about 8,500 commands a second at a replica, and 17,000 at an edge.
In the model, such a loader went from 444 a second to 1,989, where that floor is 2,133.

**Not chosen.** Lifting the window now and then would find the true rate, but each such trial makes the other users late.

**Cost.** On a cluster that cannot do more than those rates, loaders do not make way. Not measured on real processes.

**Test.** `TestALoaderThatBeginsInAStallDoesNotCrawlAfterIt`, with a planted bug.
