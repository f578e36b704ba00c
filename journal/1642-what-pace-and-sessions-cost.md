# 1642. What an edge's pace and sessions cost

## The pace

A slow answer stretched an edge's pace to 2 ms, though its packs were large already. [That rule](31-a-pace-that-follows-the-round-trip.md) was made for thirty edges with tiny packs. We first let a pack go at 20 commands, or 8 for each link with chains. That was a mistake: it cost several cores and saved little time.

`norrland` with a twentieth of the keys, on 32 AMD cores, for 4 s at 300,000 a second and 3 s at the peak. Each variant ran three times, but the host withheld cores in most. These are the runs that look calm, so small differences mean nothing.

| order | a pack goes at | p50, ms | p99, ms | cores, all | of those, edges | peak, thousands/s |
|---|---|---|---|---|---|---|
| gate | a third of the round trip | 6.9 | 16.9 | 12.4 | 5.2 | 751 |
| gate | 20 commands | 7.2 | 17.9 | 16.9 | 7.9 | 831 |
| chains | a third of the round trip | 6.9 | 17.9 | 15.0 | 6.1 | 745 |
| **chains** | **100 commands** | 6.5 | 13.3 | 16.2 | 7.0 | 786 |
| chains | 40 commands | 6.4 | 14.6 | 17.3 | 7.8 | 823 |
| chains, all on one link | 20 commands | 5.8; 5.3 | 13.6; 13.3 | 15.4; 14.9 | 7.2; 6.9 | 734; 733 |

We kept 100 commands. Chains cost cores too, probably because an edge then writes to all five replicas in each turn. One link is quicker and cheaper under a light load, but has a lower peak. Using few links until an edge is busy is the next thing to try. The variants are in [experiments/chains](../experiments/chains).

## Work for each command

On a shared machine, where runs differed by up to a factor of two. Each figure is the least of three or four.

| `session.BenchmarkBusyEdge`, ns | unordered | chained |
|---|---|---|
| before | 369 | 505 |
| cost, dates and parts read only a command's head | 278 | 394 |
| and no look at unanswered commands until one is due | 243 | 363 |

In the machine, a session read back the cold memory that it had just written, to take its check. It now checks the values in hand, and asks for the next page early. By profiles its part of `norrland` went from about 165 to 107 ns, but the rest of the executor sped up as much between those two runs, so that gain is not proven. A chained command needs no fingerprint, which took 40 to 50 ns on `metered`.

With packs out of order, each command searched for its page. Looking where the last one was took `BenchmarkNumbersOutOfOrder` from 389 to 286 ns when numbers come in runs, and changed nothing when they are scattered. We had guessed that longer turns in the edge's queue would help, by keeping numbers together. They did not, and they failed two tests of fairness and overload.

Sessions still cost well over the 40 ns that the targets leave them. The saved state is unchanged. One head and one conflict entry for a whole run of numbers would be the next step.
