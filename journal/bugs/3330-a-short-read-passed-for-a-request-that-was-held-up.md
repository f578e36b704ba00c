# 3330. A short read passed for a request that was held up

**Found by** CI. `TestAFloodJudgesEveryRequestThatHasComeByItsOwnRules` failed in 49 of 1,200 runs under the race detector.

**How it showed.** In a flood, a request whose rules never refuse got `OVER_LIMIT`, though its client had written it in one piece with its headers.

**The cause.** A call that is shed waited only for "what has come" ([1660](../1660-a-shed-call-gets-its-own-verdict.md)), and a read that did not fill its buffer was taken for the end of that.
But TCP splits a write where it likes, and TLS returns one record at a time. In 200 runs with a line of output at each place that ends such a call, 6 failed: a short read ended calls 12 times, and a full buffer of output 7 times.
The second gained nothing, since the answers could not be sent then either. Our first guess, a deadline that had passed before the read was tried, never showed.

**The options.** To ask the kernel how much is unread would narrow the race, and leave it: the rest of the write may still be with the sender.
To let every call wait for a quarter of its timeout lost in [1090](1090-a-long-request-was-refused-unread.md), where calls waited behind megabytes of others and opened Envoy's circuit breaker.

**The mend.** A call is given up once 32 KiB of other calls' frames have overtaken it, or at a quarter of its timeout as before. That goes by the bytes, and not by how they were read.
An edge that has read everything has given the window back, so silence is no sign that a request is held up.
An independent check of this mend found that only the oldest call's time was watched, so one of 200 ms waited a second behind it. The earliest is watched now (`TestAShedCallDoesNotWaitBehindAMorePatientOne`).

**The tests.** That test now passed 1,300 of 1,300 runs under the race detector, in four copies on four busy cores. `TestAShedCallWaitsForARequestThatComesInALaterRead` fails in every run without the mend.
Two tests relied on the old guess. The one for the assumption now has its request overtaken by 100 KiB, and `TestAReportWithoutRoomInTheEdgeIsKeptIfItsKeyIsKnown` waits for the calls that send nothing to be counted.

**The cost.** A shed call can wait behind 32 to 64 KiB of others, where it was at most 32. The flood of 1090, with a real Envoy, was not run again.
