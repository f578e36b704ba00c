# 514. A verdict that came late, and renewed itself

**How it showed.** Thirty gateways sent 440,000 requests a second through an edge on one core. In the five seconds after a stall, 0, 0, 3, 57 and 62% were answered in time.

**The causes.** No interval ends in a stall, and what is read after one is excused, so the first part of a second went to serving what nobody waited for. Later the verdict kept coming back. The best rate is only what has been asked for, so under a steady load any bunch of input is beyond it. Ten milliseconds of that renewed the verdict for a second, and its refusals brought the next retries.

**The mend.** A user is overloaded as soon as a gateway's backlog of 500 misses the default deadline. Any other verdict needs an excess of 40 ms of work. A verdict lasts half a second, so that a storm that needs three still ends in time.

**Still open.** Three of five such storms still settled at 26 to 85% in time. We suspect that a verdict holds the rate under the usual load, but have not shown it. Two tries lost. Ignoring the first 60 ms after a verdict took hurried callers under 80% of the capacity in the models. More credit in an overload, with a longer wait while the cluster is underused, did no better in [real storms](../515-twenty-storms.md#the-runs).

**The tests.** `admit.TestGatewaysThatOutlastTheDeadlineAreRefusedFromThenOn`, `TestASteadyLoadThatComesInBunchesIsNoStorm`, and the `gateways` storms of [`make storms`](../515-twenty-storms.md).

**The cost.** From a second into a stall, the commands of a user with such a gateway are refused at once, though the stall might have ended within their deadline. While a storm lasts, callers that give up after 20 ms lose more answers between its verdicts. The models' limits for that still hold; real goodput was not measured.

**The attack.** The least excess [made a slight overload late to be noticed](720-a-slight-overload-was-taken-for-bunches.md), which an existing test showed. That is mended.
