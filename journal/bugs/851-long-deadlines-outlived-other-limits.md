# 851. Long deadlines outlived other limits

**How it showed.** A tester found three faults on real processes, in an attack on [811](811-an-edge-cut-long-deadlines-short.md) and [850](850-a-stranded-check-opened-a-settled-hold.md). At an edge, 811 had brought all three. A replica had always had the first and the last.

| with a deadline of 20 s or more | the cause | the mend |
|---|---|---|
| A `TH.RESERVE` that had waited for 7 s opened a hold again that its retry had settled. | It is judged by its stamp, which it gets as it leaves the queue. | A queue refuses one that has waited for 5 s, if only its deadline let it. So it does a script that names that command. |
| An edge that was stopped in an outage closed its connections with no reply. | Its front ends get 6 s. | An edge that is ending waits out no outage. |
| An HTTP command that had waited for 30 s ran, and its reply was thrown away. | The time for the response counted from the request. | It counts from the reply. |

**Tests.** `session.TestAReserveDoesNotOutwaitItsRetry`, with a planted bug in `repeats.patch`, `TestAClientThatLeavesWaitsOutNoOutage`, and `web.TestAReplyIsSentHoweverLongItsCommandWaited`.

**The cost.** A command that reserves waits for at most five seconds in each queue, whatever deadline it names, and then gets `TRYAGAIN`. A deep pipeline's was spared, until [1040](1040-a-reserve-behind-a-pipeline.md).
