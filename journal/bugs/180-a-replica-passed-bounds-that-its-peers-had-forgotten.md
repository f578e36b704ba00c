# 180. A replica passed bounds that its peers had forgotten

**How it showed.** The bounds were raised on two replicas while the third was down. It returned, took 417 MiB under a bound of 160, and was ready.

**The cause.** Proposers admit what the smallest replica has room for, but knew only the peers that they had heard since their own start.
A replica compared its keys with its bounds just once, after it had loaded and replayed everything.

**The mend.** The label keeps each peer's room. A peer that was never heard is taken to have what this replica had at its first start.
That knowledge goes with a wiped folder, so a replica also watches itself: it loads in parts, checks after each and after
each group of the replay, and while it runs stops with the reason if a peer with larger bounds has outgrown it.
So a start with too low a `--max-memory` no longer loads everything before it refuses.

**The tests.** `sim.TestReplicasRememberTheBoundsOfOneThatIsDown`, `TestAReplicaThatIsOutgrownStopsAndSaysWhy`,
and `checkpoint.TestALoadGoesInPartsAndEndsAtTheFirstThatIsRefused`.

**The cost.** The label has a new field. Raised bounds give no room until every replica has run with them, so one that is lost must be replaced first.
A load waits for its slowest chunk after each part; not measured.

**The attack.** A start on 340 MiB of keys with `--max-memory 160MiB` refused at 103 MiB, and lost nothing. But the limit on a chunk did not follow the smallest replica: see [entry 351](351-one-tenant-could-fill-a-chunk-for-all.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
