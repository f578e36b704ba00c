# 761. A short stall gave NOSCRIPT

**How it showed.** Four callers loaded new scripts through one edge and called them through another, just as three frozen replicas woke. Of 1,214 calls, 47 got `NOSCRIPT`, where plain commands wait.

**The cause.** That of [643](643-a-count-did-not-wait-for-a-replica.md), whose mend left scripts out. With no replica ready, a load told nobody and a search found nothing.

**The mend.** Both wait for a replica, as a count does. In the same run none of 969 calls failed.

**The test.** `edge.TestScriptsWaitForAReplicaAsLongAsACommandWould`, with two planted bugs in `library.patch`.

**The cost.** In an outage, `SCRIPT LOAD` and a `NOSCRIPT` at an edge take a second. They take turns, so a crowd of them waits up to five.
