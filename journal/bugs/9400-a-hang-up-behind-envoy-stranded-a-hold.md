# A caller who hung up behind Envoy stranded a hold

**Found by** an independent check of the clients and connectors, with the example as it was shipped and no fault.

**How it showed.** Of 300 callers who hung up at once, 77 left a hold for ten minutes or more. Five of them locked out a customer who had spent nothing.

**Cause.** Envoy cancels the begin, and sends the release on another connection. The edge runs the begin all the same. The release was `TH.END IFOPEN`, which leaves no trace if it comes first.

**Mend.** The example's release is a plain `end` with no price. Its receipt makes a later begin fail. Not running a cancelled begin would not do, since it may be at the replicas already.

**Cost.** A receipt of 30 seconds for each refused request. Those who copied the rule must change it.

**Test.** `examples.TestEnvoysLedgerThroughFaults`, on a real Envoy, whose fleeting callers leave calls open under the old rule.

**Later,** that receipt turned out [to last for `keep`](9433-refused-requests-filled-a-share-with-receipts.md).
