# 1052. No try is dated before the time is known

**How it showed.** Found by a review of the code, and left open by [1010](1010-an-edge-was-frozen-before-it-knew-the-time.md). A Go client that was frozen before its first pong dated a waiting try after its id's end, so it was charged twice.
A new edge did the same to a try that was still unread at its first pong, if a later packet had renewed the socket's date.

**The cause.** A freeze before the first pong leaves no trace. Only an edge refused for that, and only if a try had certainly come so early.

**The mend.** Both now refuse a try that may have come before the first pong, and a reserve likewise. The switch that told them apart is gone.
A socket's doubt is normally up to 25 ms, so an edge says that it is ready only 50 ms after its first pong. A gateway that waits for that is not refused.

**The test.** `session.TestATryThatMayHaveComeBeforeTheTimeWasKnownIsNotSent`, with two planted bugs in `repeats.patch`. It replaces the edge's test, and the Go client's that was expected to fail.

**The cost.** After `WithoutWaiting`, a call with an id or a reserve that is made before the client is first ready fails with `ErrUnavailable`, where it waited and ran. It did not run, and a retry does. A `Dial` that waits is not affected.
