# Holding back only what shares a key

**Problem.** A connection's commands on one key must take effect in order, but a backend runs what it holds in any order. A replica keeps writes in order, except that it may send a read or an add a second time. An edge keeps nothing in order, because it may send a command through two replicas. Someone has to wait, and pipelines are thousands deep on skewed keys.

**Options.** `experiments/hold-back` counts the commands that one connection completes in a round trip, 1,024 deep, with half debits, a quarter adds and a quarter reads on 20 million Zipf keys. It is a model with no CPU in it.

| skew | stop the pipeline at the first shared key | **a queue for each key** | the same, where writes stay in order |
|---|---|---|---|
| mild (offset 10,000) | 803 | 862 | 939 |
| strong (offset 100) | 147 | 466 | 581 |
| extreme (offset 1) | 14 | 18 | 43 |

**Choice.** A queue for each key, in `internal/order`: three times the throughput at strong skew, and a command on a cold key is proposed at once. Its reply still waits its turn, as RESP demands.

**A wrong answer.** The first version was a table of read-write locks: reads of one key went together, and so did adds, because they commute. Its property test passed, since the oracle stated the same rule. The simulator then found a pipelined `GET k`, `GET k` that returned the new value and then the old one, and `TH.ADD` a, `TH.ADD` b of which another client saw only b. Commuting means that the two agree with each other, not that a third command cannot come between them.

Now every command waits for an unanswered read or add on its key. To keep hot keys fast, a run of adds that has not been sent becomes one add of their sum, and a run of equal reads one read. In the model this completes exactly as many commands a round trip as the wrong version did, and the replicas get fewer. What the model does not show: a read or add that arrives while another is in flight now waits up to one more round trip.

**What it does not fix.** At extreme skew the hottest key's own chain of conflicts sets the pace, and the two are nearly the same. On a replica, what is left is reads and adds mixed with writes on that key. Sending such a read or add as a write from the start would let the rest follow it at once, but would make it conflict across the cluster. We have not tried that.

**The table of keys.** Nearly every command adds a key and removes it. `BenchmarkGate` at depth 4,096, ns a command, three alternating runs on a busy machine, before the mend above:

| | writes ordered | not ordered |
|---|---|---|
| a Go map from hash to lock (9f3d872) | 150, 191, 174 | 171, 170, 162 |
| **a chained table, and a single key's claim inside its ticket** | 89, 90, 83 | 92, 83, 104 |

**Checks.** A property test compares the gate with the rule stated plainly, in both directions: nothing goes early, nothing waits without a reason, and what is sent stands for exactly the commands that it answers. The simulator's clients use the same gate.
