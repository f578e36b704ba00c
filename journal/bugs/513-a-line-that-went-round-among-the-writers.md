# 513. A line that went round among the writers

**How it showed.** [Entry 174](174-a-line-of-sockets-stayed-late.md) could not say whose fault its lasting storms were. On a calm machine, with a generator that was at most 4 ms late, two of five storms on 4,000 connections still lasted, with next to nothing in time. So it was the store's.

**The causes.** We found two by reading, and did not tell them apart in the real storms.

- A connection with a reply to write went before the readers, and also read whatever had come. It soon had another reply. Once that line was long enough, every connection had new input at each visit, and all went round in it, in order and late. The rule of the newest first never applied.
- That rule went by when a connection had first become ready. A new request on a connection that was already waiting was late whatever happened. And the visits that kept every wait under half a second could take all the time.

**The mend.** In a long line a writer only writes. In a standing line the connection with the [newest input](../../internal/process/poll/readers_linux.go) goes first, and a reply takes its connection out of the line. Only a connection that has sent nothing more, and so may still be waiting, is sure of a visit in half a second. The others share a 32nd of the visits.

**The tests.** `poll.TestAStormEndsThoughTheLineIsVeryLong` was expected to fail, and now has more cases. `TestInALongLineAWriterWaitsForItsTurnToRead`, `TestAReplyDoesNotWaitInAStandingLine` and `TestCallersThatWaitAreReadWithinHalfASecond` are new, as are the `crowd` storms of [`make storms`](../515-twenty-storms.md).

**Still open.** The model's storm ends on 40,000 connections at 80% of a thread, and not on 65,536. `TestAStormEndsOnAsManyConnectionsAsAnEdgeTakes` is expected to fail.

**The cost.** In its own user's overload, a connection that keeps sending can wait for seconds, and is then refused. A connection takes 80 bytes more. Speed was not measured.
