# 1850. A joint hold is one record

**Problem.** A hold on five keys and its close took the executor 17 to 26 µs, and wrote 18 records ([1740](1740-one-hold-for-a-whole-request.md)).
100,000 calls a second leave it about 5. In a profile, the budgets' own records were about a quarter of the time, and the trees of deadlines another.

**How it was measured.** `BenchmarkWholeCall`, twice each and in turn, without the compiler's profile. The machine had 32 AMD cores and a load average of about 60, and one binary varied by up to 20%.
So compare only within a row. Its receipts last a second, and it has no sessions. A real replica is slower.

| change | uneven customers, µs | one customer |
|---|---|---|
| trees are changed on the way down, with checks that are sums | 21.3, 20.0 to 22.7, 23.9 | 18.1, 17.1 to 17.1, 15.7 |
| **no record for each budget** | 17.4, 17.2 to 13.9, 11.6 | 15.6, 17.2 to 11.8, 9.6 |
| finding a node reads nothing else of its page\* | 14.3, 14.2 to 13.1, 14.1 | 12.8, 12.6 to 13.0, 11.8 |
| a group's commands go down their trees together\* | 13.1, 14.1 to 12.1, 13.2 | 13.0, 11.8 to 10.4, 11.4 |

\* With the feed of events, which the benchmark had left off until then.

Only the second row is clearly beyond the noise. With it a call's log fell from 760 to 604 bytes, and its changes from 1,595 to 1,332. **The target is missed.**

In single runs of five replicas and four edges on 16 shared cores, with a tenth of the keys, `one-customer` at 30,000 calls a second had a p99 of 23 ms and missed 1.7%.
`calls` at 100,000 was overloaded: 110,000 of its 200,000 commands a second were answered, and the executor was 90% busy.
In that profile, moving nodes together took 8%. It now waits until it would free a thousandth of the room. We did not time that change.

## How the name's record finds its counters

| option | |
|---|---|
| a 64-bit hash of each key | The smallest. But a collision would make replicas differ, and no other hash of ours can. Not built. |
| each key | 64 long keys take ten times what a record may. It would need a new limit on commands. Not built. |
| **each key that fits, and otherwise its position and SHA-256** | Chosen. Usual calls only compare bytes. |

## What it cost

- `TH.SETTLE` no longer finds a joint hold. Had it looked in the name's record, every settle would have weighed as much as the largest record. So `TH.PURGE` has a command of its own.
- A name cannot be forgotten while a counter may count on it. That command does not conflict with the counter's, and a replica that restarted would give the amount back early.
- A restore that moves the time used to give every set of holds one generation. It now moves them, or a draw on a deleted counter would join its successor.
- A lapse is reported from the name's record, and so also for a counter that is gone.

## Wrong guesses

- That the trees were slow for their checks. Halving the checks gained nothing that we could measure. They wait for memory, and one miss on each node was Go's test of its page for nil.
- That a B-tree would be the cure. A counter with two holds would take a whole wide node, which is more room than holds are counted for since version 0.1. Not built.

## What is left

A call still writes ten keys, and its name twice. Of the benchmark's time, storing the keys is 17%, the name 13%, the trees about 25%, and decoding, hashing and fetching 15%.
Without any trees it would take 9 µs. So 100,000 calls a second need more than one group.
