# 7802. The brief's run, on crowded hosts

[The question](7801-the-briefs-run-again.md) was put to 53925de9, once, on five 8-core virtual machines for replicas and five for edges with their generators. It took 45 core-hours.
**No answer was wrong and the bounds held. The run does not count for speed, and the report refused three of its five parts.** The hosts withheld about a third of the time that the machines asked for, and the skeleton itself missed two thirds.

| | answers a second | p50, ms | p99 | worst 10 s missed | failed |
|---|---|---|---|---|---|
| the skeleton before; two generators were late, and did not send | 180,000 | 24 | 229 | 65% | 0 |
| cleanup held off, 60 s | 300,000 | 19 | 143; 65 in its median second | 70% | 0 |
| the mission, 18 minutes | 298,000 | 20 | 369; 92 in its median second | 100% | 0.6% |
| of that, the catch-up with its failover, 70 s | | | 934; 147 in its median second | | |
| the power cut; one generator was late | 217,000 | 23 | 9,700 | 100% | 2.8 million |
| the skeleton after; one generator was late | 240,000 | 74 | 401 | 69% | 0 |

The mission had 40,000 connections, 20 million keys of `metered`, and a checkpoint nearly all the time. Its failures were `TRYAGAIN`, but for 149 `LOADING`.

| promise | result |
|---|---|
| Answers are right | None was wrong. Five million counters agreed, exactly with cleanup held off, and in the mission within what the failed commands left open. 16 checkpoints agreed. |
| The bounds hold while a replica is down for 15 minutes | At most 2,861 MiB of disk and 2,991 of memory, under bounds of 4,096. |
| It comes back | It voted 37 s after its start, though the coordinator was killed 8 s into that. The aim is 15. The coordinator voted 26 s after its own start. |
| A power cut of all five under load loses nothing | All voted again 7.3 s after it. The 414,826 commands that were recorded beside the load are linearizable, and each acknowledged charge counts once. **The large audit was not made,** since one generator's traffic is missing. |
| p99 stays within twice that with cleanup held off | **Missed** as the report judges it, by whole spans against the baseline's median second: 5.7 times in checkpoints, and 14 in the catch-up. Median seconds alone give 1.4 and 2.3. |

There were 26 elections and 30 catch-ups, where the faults explain a few of each. One replica lost 4.9 of its 8 cores for ten seconds. We did not trace whether all the others followed such spells.

## What we got wrong

- **Exchanging machines did not find calm ones.** In a probe, seven of ten lost over 1.3 cores. We exchanged four of them, and of the new ones one was calm. A machine also changed within minutes.
- **The report said that the miss share was met,** since 100% is less than twice the skeleton's. It now judges that only where the skeleton misses at most 5%.
- **Ten seconds are too few for a generator to get ready on such a host.** Four times one was late, by up to 8 s. The rehearsal, with a fiftieth of the keys, could not show that.
