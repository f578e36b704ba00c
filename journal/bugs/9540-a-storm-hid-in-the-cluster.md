# A storm hid in the cluster, behind the edges' empty queues

**Found by** the simulator's `TestStormsOfBoundedRetriesEndWithinTwoSeconds`, which began to fail with [one verdict for each queue](../9510-one-verdict-for-each-queue.md).

**How it showed.** Gateways sent a third of the capacity through two edges, gave up after 20 ms and tried three times. Two seconds after a freeze of all replicas, 183 of 4,901 tries were answered in time, and none refused.

**The cause.** An edge's overload ended by the clock, with over 300 commands still in flight. Those made every answer late, and three tries for each request were just what the cluster could do, so the backlog stayed. Credit that was not used up drifted back towards its starting size, even in an overload. So the backlog stood at the replicas, and the edges' own queues were empty. A replica that refused only had its commands sent to another.

Our first guess was that the new verdict had changed something for a single user. But the rules before it have the same fault at another load, and had passed by luck. We did not trace which of its small differences moved the load.

**The mend** has two parts. While a process is wary, unused credit grows only if the cluster has room. And an overload goes on, for at most a second more, while replies report a standing queue further on.

Seconds from the freeze's end until all tries are answered in time, in steps of a quarter. A dash is more than 2.25.

| Load | 0.30 | 0.31 | 0.32 | 0.33 | 0.34 | 0.35 | 0.36 |
|---|---|---|---|---|---|---|---|
| A verdict for each user | 0.75 | 1 | 1.25 | 1 | 1.25 | - | 0.75 |
| One for each queue | 1 | 0.75 | 1.25 | - | - | 1 | 1.25 |
| With the credit's part alone | 1 | 0.75 | 1 | 1 | 1.25 | 1 | 1 |
| With the longer overload alone | 1 | 0.75 | 1.25 | 1.75 | 1.5 | 1 | 0.75 |
| **With both** | 0.75 | 0.75 | 1 | 0.75 | 0.75 | 0.75 | 0.75 |

Either part ends all seven. We kept both, since only then does the time hardly depend on the load. This was measured in the simulator only.

**Cost.** An overload can last a second longer, also if the queue further on is another edge's doing. Only those who ask for more than a fair share and are kept waiting are refused in it.

**Test.** The one that found it, unchanged, and `sim.TestAStormEndsThoughItsBacklogHasLeftTheEdges` for the loads beside it.
