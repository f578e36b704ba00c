# 620. A replica that was cut off passed a tenant's share

**How it showed.** A replica proposed a large command and was cut off. The others filled the share, and when it came back the command landed on top.
Since [the bids](553-a-large-command-was-refused-room-that-was-there.md) that could be most of a share, and before them a fifth for each such replica.

**The cause.** A bid only slowed the others down, and was forgotten after 5 s. They could not keep the room for longer, since a replica that is cut off looks like one that has died.

**The mend.** A batch that goes beyond its proposer's part of the margin is now perishable. It does nothing once the agreed clock is three seconds past its stamp, and every replica
sees that alike. Its callers have had `UNKNOWN` by then. So the others can really keep the room: all that is bid for, and a fifth of what was left for each peer that has been
silent for 100 ms. They free it when the agreed clock shows that nothing can land. A replica that comes back sooner says in its beacons what it still has in flight.

**The test.** `replica.TestCommandsOfReplicasThatAreCutOffCannotPassAShare`, with a planted bug for each half.

**The cost.** For five or six seconds after a replica dies, a tenant gets `TRYAGAIN` for the last fifth of what it had left. So it does for room that another of its commands has bid for.
One bit in a batch, and the peers' wire version is 12. Each beacon copies a number for each tenant. Speed was not measured.

**Still open.** A share that fills within those 100 ms, a replica that lags, and one that never heard the bid. To keep a fifth for every peer all the time would close the first two,
but then no tenant could take more than a fifth of what is left between two beacons. To cap what is in flight at the margin would make every value over an eightieth
of a share wait for a bid. [Entry 904](904-a-share-in-the-first-moment-of-a-fault.md) takes the first way.

**The attack.** A second reader found no way for replicas to decide differently: the agreed clock moves only at barriers, and is saved with the state.
A session does not take a perished copy's `TRYAGAIN` for the answer while another copy may have run. That is from reading, and no test was aimed at it.
