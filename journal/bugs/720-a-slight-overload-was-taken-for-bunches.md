# 720. A slight overload was taken for bunches

**How it showed.** `session.TestSlightOverloadIsNoticedToo` failed after [entry 514](514-a-verdict-that-came-late-and-renewed-itself.md). Of 14,000 requests a second to a cluster that can take 12,000, 5,854 were refused or later than 20 ms. Without that entry's least excess it is 2,245.

**The cause.** Each verdict of overload had come to need an excess of 40 ms of work. A slight overload takes about a third of a second to build that up, after every verdict, and for much of that time hurried callers are all late.

**The mend.** A bunch has a lull beside it, and an overload has none. So a user that has asked for more than its share in five intervals in a row needs no such excess.

**The tests.** That test is as it was, and passes with 2,245. So does `admit.TestASteadyLoadThatComesInBunchesIsNoStorm`. A planted bug takes the mend out.

**The cost.** A steady load that is read ever faster for five intervals can renew a verdict, as it could before entry 514. `make storms` has not been run since.
