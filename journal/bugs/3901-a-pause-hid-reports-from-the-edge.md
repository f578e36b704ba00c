# 3901. A pause hid reports from the edge

**Found by** an independent check of the mends of reports, and the third by reading beside it.

1. An edge that was stopped as it woke lost about 40 of 600 reports, uncounted. Closing the port reset the connections in its queue.
2. Reports that lay in a paused edge's sockets counted two windows later. They were dated when they were read.
3. After a pause of over 80 s, the sweep took the edge's own silence for the client's, and could hang up on unread reports.

**The mends.**

1. The gRPC port empties its queue before it closes. Meanwhile it is bound to a device that does not exist, so new callers are refused, and Envoy tries another edge. A filter that drops their first packet would have made them wait a second.
2. The port is watched as the others are, so a call knows when its socket was last seen empty. If that was over a second ago, and a report of that time would have lapsed, the call is not run. Its budgets and longer windows are charged from the backlog. The doubtful report is counted as `undated`.
   The kernel's own dates do not help: it joins the packets that wait, and keeps the last one's. The whole of `poll.Watch` would also have ended connections in a partition, with the reports that they were yet to deliver.
3. A client is dropped only when a ping has gone unanswered.

**The tests** are `TestAnEdgeThatIsStoppedAsItWakesReadsTheConnectionsThatWait`, `TestAReportThatWaitsAtAPausedEdgeCountsInNoLaterWindow` and `rpc.TestALongPauseOfOursIsNotTakenForTheClientsSilence`.

**The cost.** A stop takes 50 ms longer. A request's own call under `charge: always`, which came late in such a pause, is answered as in a flood. The watch looks at the sockets 40 times a second, which is not measured.
