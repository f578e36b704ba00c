# 1048. The largest frame starved its own test

**How it showed.** Found by a run of all the tests on a host with four times as much work as cores. `peer.TestLargestFrameFitsThroughASmallQueue` waited in vain for its frame.
Fourteen copies of the test on two cores brought that back in thirteen.

**The cause.** In each of those the two ends, which share one process, had closed their links as silent. Under the race detector the copies of a frame of 64 MiB take two seconds of processor time,
and on a crowded host the heartbeats then wait for over the 1.2 s that a link allows. A frame whose link closes is lost, as the transport allows. A replica would ask for it again, but the test sends it once.

**The mend.** The test is unchanged, and runs with those that have the machine to themselves (`scripts/test`). Alone it takes two seconds.

**The cost.** None. The product did not change.
