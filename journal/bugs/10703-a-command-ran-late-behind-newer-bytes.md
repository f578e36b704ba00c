# A command ran after its deadline if its client kept writing through a pause

**Found by** [the mend of deadlines](9305-some-ways-in-skipped-the-deadline.md), which left it open as K202.

**How it showed.** A client with a deadline of 100 ms sent a debit to a frozen edge or replica, and then a `PING` every 10 ms. The debit ran half a second late.

**Cause.** Linux dates a read by its newest packet. The loop makes up for that by noting when it first saw the input, but in a pause it sees nothing.

**Mend.** A socket is normally seen to be empty every 25 ms. If nobody has looked for over 50 ms, input that came in more than one packet is as old as the last look. That goes for all that waited, however many reads it takes. It counts only under a named deadline, so a bulk load and the default deadline fare as before.

| option | why not |
|---|---|
| Always take the earliest date that ids use | It is up to 25 ms early with no pause, and 200 ms in a socket that is never empty. Deadlines of 20 ms would fail all day. |
| Ask the kernel for each packet's date | TCP merges waiting packets, and keeps the newest date. |

**Cost.** Nothing tells an early command from a late one in the same socket. So after a pause that is longer than their deadline, a pipeline's last commands are refused too, though they might have been in time. A lone command still has its own date. A read takes two more comparisons, and two system calls after a pause. That was not timed.

**What is left.** A pause of under 50 ms can still go unseen.

**Tests.** The callers that keep writing in `groups.TestNothingRunsAfterItsDeadlineByAnyWayIn`, and `TestALoneCommandThatComesAsAPauseEndsIsInTime`.
