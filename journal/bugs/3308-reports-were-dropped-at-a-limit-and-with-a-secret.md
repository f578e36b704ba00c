# 3308. Reports were dropped at max_connections, and with their secret

**Found by** independent checks of the front ends and of the guards.

**How it showed.** At an edge where Envoy's user had all its connections, 10 of 20 served requests were neither charged nor counted. And when a secret was rotated, every report that waited was given up, though its user had every right.

**The causes.** The call was failed at its headers with `UNAVAILABLE`, which Envoy must not retry, and the backlog never heard of it. A sum was sent under the login that had brought it, which a reload empties.

**The mend.** Such a call gets `REFUSED_STREAM`, so Envoy takes it to another edge. To keep its reports here would let a connection beyond the limit hold memory.
It is counted as `unread`, and so is any call that ends before its request has come. That count no longer waits for a first report if a rule says `charge: always`.
A report is vetted once, when it comes.

**The tests** are `TestACallOnAConnectionTooManyIsLeftToAnotherEdgeAndCounted`, `TestACallThatEndsBeforeItsRequestIsCounted` and `TestKeptReportsOutliveTheSecretThatSentThem`.

**The cost.** The edge cannot know whether Envoy tried again, so the alert can be false: in one run all 40 requests were charged, and 50 calls were counted. Removing a user no longer cancels the reports that it has made.
