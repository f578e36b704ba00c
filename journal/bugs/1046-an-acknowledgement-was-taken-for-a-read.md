# 1046. An acknowledgement was taken for a read

**How it showed.** Found by a tester, on real processes, with no fault and no load. Under the least bounds, users of one edge each ran one script with a reply of 8,000 bytes, and fell silent.
After 91 of them, every such script got `TRYAGAIN`, in an idle cluster.

**The cause.** Since [191](191-one-user-filled-an-edges-room-for-sessions.md), an edge acknowledges a silent user's last long replies with a numbered command that does nothing.
The replica took that for a read, and a read is proposed without its number, so the acknowledgement was lost. The test of 191 saw only that it was sent.

**The mend.** Such a command keeps its number, and is admitted as any write is (`quota/admit.go`). If its owner is beyond its share, the refusal passes the acknowledgement on.

**The test.** `quota.TestAnAcknowledgementAloneFreesALongReply` failed without it. In the tester's case all 120 users are now served, and the sessions' fullness falls to 1%, where it stayed at 85%.

**The cost.** None was measured. The command went through the log before too.
