# Pipelined HTTP was refused in an idle store

**Who found it.** An independent check of the mends of the request path.

**How it showed.** One connection pipelined 3,000 debits and named no deadline. 2,520 got 503 "overloaded". Version 0.4 served them all.

**The cause.** [The mend of deadlines](9305-some-ways-in-skipped-the-deadline.md) gave every request its arrival. A connection's requests run one at a time, so the wait for its own earlier ones counted against the default deadline of a second.

**The mend.** A connection adds up the time in which it served its own requests (`httpd.SlowedUntil`). Unless the request or its user names a deadline, that is left out of the age, as over Redis's protocol. Ids and holds keep the true arrival. Requests with ids, which were dated in 0.4 too, gain the same.

To date a request simply by the end of the one before would have been shorter. But a pipeline that had waited out a pause in its socket would then have lost only its first request.

**The cost.** Eight bytes a connection. A stall in the middle of one request is excused for those behind it, if they name no deadline.

**Test.** `web.TestTheWaitBehindAConnectionsOwnRequestsCountsOnlyUnderANamedDeadline`. On real processes all 3,000 are now served, over 11 s on a busy machine.
