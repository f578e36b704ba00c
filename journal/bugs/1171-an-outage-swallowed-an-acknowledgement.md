# 1171. An outage swallowed an acknowledgement

**How it showed.** Found by a tester, on real processes, who attacked [1046](1046-an-acknowledgement-was-taken-for-a-read.md). Under the least bounds, 40 users of an edge each got a reply of 8,000 bytes and fell silent, and all replicas were paused for eight seconds.
After three such outages, new users' scripts got `TRYAGAIN` from a healthy cluster.

**The cause.** The edge sent its acknowledgement once, and never looked at what became of it. The replies kept their room for as long as their sessions lasted.

**The mend.** A session knows its last long reply, and how far a replica has confirmed an acknowledgement. While the one is beyond the other, the edge sends another every five seconds (`acknowledgeAlone` in `session/guests.go`).

**The test.** `session.TestAnAcknowledgementThatAnOutageSwallowsIsSentAgain` failed without it.

**The cost.** In an outage, each such user adds a command that does nothing every five seconds, until the edge drops its session. An edge that dies meanwhile still leaves the replies until their sessions end.
