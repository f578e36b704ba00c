# 3907. Three needless waits and refusals

**Found by** independent checks of the front ends and of clients.

| how it showed | the cause | the mend | the test |
|---|---|---|---|
| The gate said to wait 63 s for a full sliding window that had room in 13. | A grant's reply says only when the window is empty. | The grant that fills it is followed by a look under a limit of one less, whose wait is the right one. | `web.TestTheGateSaysWhenASlidingWindowsOldestHitLeaves` |
| A request of Envoy's with 257 descriptors was refused, though none had a limit. | All were counted. | Only those with a limit are. The call pays for the others' memory. | `envoy.TestDescriptorsWithoutALimitMakeNoRequestTooLarge` |
| With one replica paused, 200 first calls of a script took 3 s, and up to 141 failed. | Each miss waited 50 ms for that replica, one after another. | One answer serves all who were waiting when it was asked for. | `resp.TestOneSlowMissServesAllWhoWaitedForThatScript` |

**The cost** is one more read for the request that fills a sliding window. It is not measured.

**Not changed.** A call that has no room, as in a flood, is judged from a gist of fixed size, so it is still refused if it has over 256 descriptors.
A field of Envoy's that the edge does not know is still served, logged and counted. To fail the call would lift every limit at Envoy's next upgrade, and to refuse it would turn every visitor away.
