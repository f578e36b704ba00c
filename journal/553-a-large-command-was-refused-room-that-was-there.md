# 553. A large command was refused room that was there

**How it showed.** A value of 40 KiB got `OOM` in an empty share of 128 KiB. So did each of five `MSET`s, any one of which would have fitted.

**The cause.** The mend of [189](189-large-commands-passed-a-tenants-share.md). Replicas admit alone, so each took only a fifth of what was left.

**The mend.** A replica bids for more in its beacons, and the others admit as if that room were taken. After 250 ms, once a majority has echoed such a beacon, the command
goes if it fits beside all earlier bids. It waits aside, with the later commands of a connection that relies on order. A commit that goes stale meanwhile leaves its bid to the script's next run.
Of the five `MSET`s one is now taken, and the tenant has 0.96 of its share.

**The test.** `quota.TestALargeValueThatFitsAShareIsTaken`, `TestBidsAndSmallCommandsTogetherCannotPassAShare`, and those in `replica/bidders_test.go`. The simulator's `RunBids` adds faults.

**The cost.** Such a command takes 250 ms, and so may the same user's other scripts at that replica. With a deadline of under 350 ms it gets `TRYAGAIN`. A beacon grows by about 20 bytes
for each bid, and a build without bids refuses such a beacon as malformed. Speed was not measured.

**Why a share can still be passed.** Bids do not help a command that is held up. Its replica may be cut off just after it has proposed, and nobody can tell that from a replica that
has died. Either the others keep room for it without end, and a tenant loses part of its share whenever a replica is down. Or they use that room, and the command lands on top.
The state machine cannot refuse it then: what a tenant uses includes garbage, and so differs between replicas, as their users files may. To be exact, that count would have to be replicated
state, and all of a tenant's new keys would conflict with each other. A silent replica's bids are kept for 5 s. After that the excess can now be one large command for each replica that is cut off.
