# A paused edge ran begins after their release

**Found by** an independent check of the mends behind Envoy, on a real Envoy, in 3 runs of 16.

**How it showed.** One of two edges was frozen for 40 seconds. Envoy gave up its begins, and sent their releases to the other. The receipts ended, the edge woke, and five holds locked out a customer who had spent nothing.

**Cause.** A call's timeout counted from when the edge read it, however long it had lain in the socket.

**Mend.** The edge knows when it last saw the socket empty. If that was over a second ago and beyond the call's timeout, or 20 seconds ago whatever the timeout, the call fails with `DEADLINE_EXCEEDED` and does not run. That goes for rate limits too. A call that reports usage runs as before.

**Cost.** That time is only a bound, so a call that came in the last moment of a long pause fails too. Without `failure_mode_deny`, the requests that Envoy admitted in such a pause are no longer counted afterwards, just as in an outage.

**What is left.** The bound is 25 ms off with no pause, and more on a busy machine, which is more than Envoy's default timeout. So shorter pauses are not heeded (K80). That would take the kernel's date at each read.

**Test.** `envoy.TestABeginThatHasOutwaitedItsTimeoutAtAPausedEdgeHoldsNothing`.
