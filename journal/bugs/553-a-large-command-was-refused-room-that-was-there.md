# 553. A large command was refused room that was there

**How it showed.** A value of 40 KiB got `OOM` in an empty share of 128 KiB. So did each of five `MSET`s, any one of which would have fitted.

**The cause.** The mend of [189](189-large-commands-passed-a-tenants-share.md). Replicas admit alone, so each took only a fifth of what was left.

**The mend.** A replica bids for more in its beacons, and the others admit as if that room were taken. After 250 ms, once a majority has echoed such a beacon, the command
goes if it fits beside all earlier bids. It waits aside, with the later commands of a connection that relies on order. A commit that goes stale meanwhile leaves its bid to the script's next run.
Of the five `MSET`s one is now taken, and the tenant has 0.96 of its share.

**The test.** `quota.TestALargeValueThatFitsAShareIsTaken`, `TestBidsAndSmallCommandsTogetherCannotPassAShare`, and those in `replica/bidders_test.go`. The simulator's `RunBids` adds faults.

**The cost.** Such a command takes 250 ms, and so may the same user's other scripts at that replica. With a deadline of under 350 ms it gets `TRYAGAIN`. A beacon grows by about 20 bytes
for each bid, and a build without bids refuses such a beacon as malformed. Speed was not measured.

**The attack.** Somebody else cut a replica off just after it had won a bid. The others filled the share, and its command landed on top, so the bids had made an old bug worse.
[Entry 620](620-a-replica-that-was-cut-off-passed-a-share.md) mends that. Reading found no way for a bidder to be passed on its connection, or to run after it was refused.
