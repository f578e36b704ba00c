# 1111. A test took a stall for a full session

**How it showed.** `TestALargeSessionReachesAReplacedDisk` failed once on a crowded host, and its output was not kept. Found by a run of all the tests.
A crowd alone did not bring it back in some ninety runs. With replicas frozen at random for up to 1.5 s, 4 runs of 36 failed, all in one way.

**The cause.** The test fills a session until it is refused, and took any error for that. A stall of over a second makes a command late, and it rightly gets `TRYAGAIN`. The session was then too small.
We cannot be sure that the first failure was this one.

**The mend.** The test sends a late command again under its number, as an edge does, and stops only at the refusal of a full session. What it requires is unchanged.
With freezes of up to four seconds, 48 runs of 48 passed. A review then found that the last retry, at the replaced replica, had been allowed to wait too. It must succeed at once again.

**The cost.** None. The product did not change.
