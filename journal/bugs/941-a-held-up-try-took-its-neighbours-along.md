# 941. A held-up try took its neighbours along

**How it showed.** Through an edge, with a deadline of 30 s, a `TH.ONCE` waited out an outage of six. It was rightly refused. So were the five commands around it, two of them 0.4 s old. Found by a tester, on real processes.

**The cause.** Commands that wait for each other go as one transaction, and the state machine refuses a transaction as a whole.

**The mend.** The connection takes out the parts that are plainly too old for an id or a hold, and sends the rest again as one (`order.Gate.Sift`). If none is, some try's date was in doubt at its id's end, and the parts go one by one.
Always to send them one by one would have been simpler. But a stranded `TH.RESERVE` would then get a new stamp and run, and a loader that is five seconds behind would pay a round trip for each refusal, and never catch up.

**The test.** `resp.TestATryThatIsHeldUpIsRefusedAlone`, with a planted bug in `fronts.patch`.

**The cost.** One more round trip for the neighbours, or one for each after a doubt. An edge cannot see whether a script uses an id, so one that is as old, and went as one with a script that was held up, is still refused.
