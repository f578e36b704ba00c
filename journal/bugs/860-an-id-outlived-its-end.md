# 860. An id outlived its end

**How it showed.** A new use of an id, sent up to 25 ms after that had ended, got the first reply and charged nothing. Found by a review of [680](680-a-repeat-was-refused-as-its-id-ended.md),
and then by a tester, on real processes, in three rounds of ten.

**The cause.** Nearly every try had a doubt of up to 25 ms, since sockets were looked at only so often. One whose id ended within its doubt was taken for a repeat, so that it would not be refused.

**The mend.** The doubt is gone where it can be, and the state machine no longer guesses.

- The kernel dates a read by its last packet, and counts a socket's packets. If only one has come, its date is the try's own, through any pause (`poll/packets_linux.go`).
- Each wait whose length is known now moves the date, where it used to add doubt (`Command.Backdate`).
- After a read that is still in doubt, sockets are looked at every millisecond for a minute.
- A try whose id ended within its doubt is refused. To run it could charge twice, and to answer it could lose a charge.

A doubt of up to 2 ms is dropped, and the try has its latest date. That is never before it was sent, so the effect is that of a network which is 2 ms slower, and which no store can see.

**The attack.** Somebody else read it for dates that come out too late, which would charge twice, and found two. In an overload the server reads ahead, and TLS could take the start of a later record, and its date, without passing anything on.
And the kernel may count a packet a moment before its bytes, so that the next read would have seemed to be of one packet. Both are mended. The second is too narrow for a test.

**Tests.** `server.TestAnIDEndsAtOneMomentWhereverItIsAsked`, `quota.TestATryOfDoubtfulDateIsRefusedOnlyIfThatMatters`, `resp.TestATryIsNotDatedByTheStartOfALaterRecord`, and the two in `poll/packets_linux_test.go`.
The planted bugs are in `repeats.patch`. Two tests that wanted a known wait to be doubt now want the exact date.

**The cost.** A try that has later packets behind it can get `TRYAGAIN` in the last moment of its id's life, and off Linux any try can. A read takes two more system calls over HTTP, and on a connection that has sent an id or a script.
A close watch wakes an idle process a thousand times a second. The same log can give another state, so replicas with and without this must not be mixed. Speed was not measured, and nothing was run on macOS.
