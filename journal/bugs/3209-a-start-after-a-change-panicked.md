# 3209. A start after a change of voters could panic

**Who found it.** An independent check of changes of members.

**How it showed.** On a busy host, about one start in ten died of a nil pointer.

**The cause.** The transport began to dial before it had stored its links. After a change the first answer is a notice, and the reply to that reads them.

**The mend.** It starts with empty ones.

**The test.** `peer.TestANoticeMayComeWhileTheTransportIsStarting` holds the start up until the notice has come.

**The cost.** None.
