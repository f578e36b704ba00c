# 154. Unread HTTP replies passed the memory bound

**How it showed.** A reader asked for a string of 48 KiB on every connection, and read nothing. A replica
reached 585 MiB under a bound of 512.

**The cause.** Only a request's bytes were counted. JSON made that reply six times as long, and each
connection kept it until it was read.

**The mend.** The reply to a read pays its user's buffers as it arrives from the backend, at 16 times its
size, until it is written. Without room it is thrown away, and the request gets 503. Edges do the same. The
same attack now peaks at under 390 MiB.

**The test.** `web.TestUnreadRepliesAreChargedToTheirUser`, `TestShortRepliesNeedNoRoom`.

**The cost.** A user whose buffers are full gets 503 for replies of over 256 bytes. Speed was not measured.

**The attack.** Somebody who did not write the mend read every endpoint for a long reply that is not paid for, and found none.
The like mend for RESP had left its reserve outside the plan ([362](362-the-reserve-for-replies-was-outside-the-bound.md)).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
