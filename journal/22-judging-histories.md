# Judging a history by its balances

**Problem.** The fault tests need a verdict on some 100 million commands. Hot keys have thousands in flight, and every crash leaves hundreds whose outcome nobody knows. A general linearizability search is exponential in both, and one that times out has shown nothing.

**Options,** on one key with 60 debits and reads, some with their replies lost (`BenchmarkLostDebits`, single runs):

| replies lost | 0 | 7 | 11 | 25 |
|---|---|---|---|---|
| Porcupine, with a plain model | 0.8 ms | 2.0 ms | 21 ms | not done in 30 s |
| **reading the order off the balances** | 0.3 ms | 0.2 ms | 0.2 ms | 0.3 ms |

**Choice.** A counter that moves one way sorts its own history: each reply names a balance, and lost commands and blind adds must fill the gaps between them exactly. The order that this proposes is replayed through the model, so a pass does not rest on the arithmetic. All other keys get a search of our own, which also knows each connection's order and treats time as an interval. Porcupine stays as the oracle: in the tests the two must agree on thousands of small histories, right and spoilt.

**Measured** on a busy 32-core machine. One key with 2,000 commands in flight and 1% lost costs 4.5 to 11 µs a command. A real run of norrland's mix on five replicas, with one killed and restarted, gave 82 million commands in a record of 910 MB. It passed in 177 s, with 618 s of CPU and 6.9 GB at the peak. That memory goes to the few hottest keys, which are each held whole.

**What failed.** Filling gaps is bin packing, and we guessed that greedy filling with some backing up would do. It does after a crash. It did not when clients timed out on a store that was only slow: nearly every lost debit had run, so there was none to spare. On one such record (3.3 million commands, 9% lost), hot keys left undecided:

| when stuck | undecided |
|---|---|
| go back some gaps and fill them with random omissions | 2; 3 with other constants |
| the same, also varying the order of preference | 2 |
| refill one earlier gap at random, leaving the others | 2 |
| the same, letting the stuck gap choose first | 3 |
| **that, and go back one time in 16** | 0 |

The last row also had five times the retries of the one above it, as did the 3 in the first. All of this was tuned on that one record.

**Still open.** `TH.ALL` on skewed keys joins them into one group. With 463 replies lost, a record of `all-skewed` stayed undecided. Lending each key's chain of balances to the search got it further and cut the time to give up from 56 s to 14 s. Preferring lost commands that close a gap exactly changed nothing, and was removed. A record of `everything` failed in the same way, so its `TH.ALL`s now keep to fixed pairs of keys.

**The model against the store.** They were written apart, from the same page. On random commands they disagreed in three places, and each time we changed the model: `EXPIRE` and `PERSIST` on a limiter give `WRONGTYPE`; a window keeps its end when its period changes; and a deadline in the past removes a key for the rest of its transaction.
