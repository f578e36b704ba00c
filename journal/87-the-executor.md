# The executor

**Problem.** [One thread](64-one-thread-for-the-request-path.md) read, voted, coordinated and applied. On five 8-core virtual machines `combined` kept it 84 to 91% busy, mostly applying, and missed 7 to 19%. A command meets that thread three to five times, and each time waited behind other commands' cache misses.

## The design

The state machine belongs to [an executor](../internal/state/executor) on another thread, which takes its work in order from a bounded queue. A barrier or a cut is one more item, so nobody waits for the queue to drain.

The hard part was admission, which looks up single keys and sessions.

| how admission sees the machine | |
|---|---|
| Through a lock, as in the first sketch | The loop would wait for an executor that the kernel has preempted. Rejected. |
| By moving to the executor | A second wait for each command, and commands would have to leave the fair queue first. Not built. |
| By waiting until the executor is between two jobs | [Built](../experiments/executor/always-look.patch). Measured below. |
| **From a summary**, assuming the worst of every key; it waits for a look only near a bound | Chosen. |

- A first draft also kept a lane's unsettled bytes until the executor had caught up. No test could tell, and it proved needless: a claim already lasts until its command is applied.
- Queued commands must fit in the room for changes. The bound needs that check, since a quarter plus one extension would pass the half by which changes may run over. Only a story with a piled-up backlog catches its removal.

## Measured

A calm 32-core AMD virtual machine ran five replicas, four edges and the generator, with 64 pipelined connections, much as [`in-turn`](../experiments/skeleton/in-turn) does. Runs lasted 4 to 8 s. **Each figure is one run**. Waits are in ms, at 300,000 a second.

The executor alone, before [entry 88](88-waking-and-fetching.md):

| | p50 | p99 | miss share | cores | peak, thousands/s |
|---|---|---|---|---|---|
| the skeleton | 2.5 | 4.9 | 0 | 5.8 | |
| norrland: e42c5fc | 4.5 | 9.7 | 0.02% | 7.4 | 1,382 |
| the executor | 5.1 | 10.0 | 0 | 8.3 | 1,812 |
| combined: e42c5fc | 14.8 | 32.3 | **19.7%** | 10.6 | 598 |
| the executor | 8.7 | 17.9 | 0.34% | 12.1 | 824 |
| long-keys: the executor | 8.4 | 15.4 | 0.04% | 12.4 | 1,046 |
| holds, with a quarter of them open | 5.4 | 11.0 | 0.01% | 8.4 | |
| short-lived | 5.1 | 10.0 | 0.02% | 8.8 | |

**What it costs:** on a light mix, 0.6 ms at the median and 0.9 cores over all five. Entry 88 wins about half of the cores back, and most of the wait.

With entry 88, and all else that had changed meanwhile, on another such machine:

| | p50 | p99 | miss share | cores | peak, thousands/s |
|---|---|---|---|---|---|
| combined: e42c5fc | | | | | 666 |
| [on the loop](../experiments/executor/on-the-loop.patch) | 11.8 | 24.1 | 4.3% | 10.7 | 593 |
| **beside it** | 7.9 | 17.4 | 0.42% | 12.4 | 853 |
| the skeleton | 2.7 | 5.1 | 0 | 6.1 | |
| norrland, beside it | 5.2 | 11.5 | 0.04% | 8.5 | 1,745 |

Over all machines `combined` peaked at 832,000 to 863,000 against e42c5fc's 598,000 and 666,000, and norrland at 1,745,000 against 1,382,000. That is about 1.3 times, and 1.4 at best, so **both aims for the peak are missed** (1.5 and 1.4). `combined` missed 0.07% in one run and 0.42% in another, against an aim of 0.1%: its p99 is so near 20 ms that the machine decides. Processor time is 1.4 times the skeleton's, which meets that aim.

**On one core** for each replica (norrland, 1 million keys, 100,000 a second) the hand-off costs 1.3 ms at the median: 6.0 against 4.7 on the loop. p99 was 12.8 for both, and the peaks 515,000 and 426,000.

**On two cores** for each replica (norrland, 4 million keys, before entry 88) the hand-off costs 0.6 ms at the median and nothing else. [On the loop](../experiments/executor/on-the-loop.patch): p50 4.6, p99 10.8, and a peak through the edges of 574,000. Beside it: 5.2, 11.0 and 573,000.

**Admission.** Always waiting for a look gave p50 5.6 and p99 11.0, against 5.4 and 10.8 from the summary (norrland, 4 million keys). So where the executor is a fifth busy, the summary gains nothing that one run can show. It was not measured at the peak, where the executor is never idle and every look drains its queue. We keep the summary for that case, on argument alone.
