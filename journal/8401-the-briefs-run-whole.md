# 8401. The brief's run, whole, and groups that share machines

These answer the first two of [three questions](8400-three-questions-for-separate-machines.md). They took 92 core-hours.
**Every part of the brief's run was made. No answer was wrong, the bounds held, and the power cut lost nothing. Its waits again cannot be judged,** since the skeleton itself missed 39% before it and 57% after.

It ran 9e2c01ff once, on five 8-core virtual machines for replicas, and seven for edges with their generators. There were 40,000 connections and 20 million keys of `metered`, at 300,000 commands a second.

| | answers a second | p50, ms | p99; in the median second | worst 10 s missed | failed | cores withheld from a replica: mean; worst |
|---|---|---|---|---|---|---|
| the skeleton before: the limit | 300,000 | 14.6 | 100 | 39% | 0 | 1.6; 3.0 |
| cleanup held off, 60 s | 300,000 | 20.0 | 109; 38 | 82% | 0 | 1.4; 4.2 for 10 s |
| the mission, 18 minutes | 299,000 | 21.5 | 270; 72 | 100% | 0.25%, all `TRYAGAIN` | 1.5 in its first minute; 4.8 for 10 s |
| of that, the catch-ups, 66 s | | | 705; 139 | | | |
| the power cut, 110 s | 229,000 | 27 | 29,000 | 100% | 7.8 million | 4.6 for 10 s |
| the skeleton after | 300,000 | 23.0 | 250 | 57% | 0 | 1.7; 4.0 |

| promise | result |
|---|---|
| Answers are right | Five million counters agreed three times: exactly with cleanup held off, and after the mission and the cut within what the failed commands left open. 17 checkpoints agreed. |
| The bounds hold while a replica is down for 15 minutes | At most 2,794 MiB of disk and 2,992 of memory, of 4,096. |
| It comes back | It voted after 34 s, though the coordinator was killed meanwhile. **The aim is 15.** |
| A power cut of all five loses nothing | All voted 15.8 s after it. The 473,682 commands that were recorded beside the load are linearizable. |
| p99 stays within twice that with cleanup held off | **Missed** by whole spans against the baseline's median second: 7.1 times in checkpoints, and 19 in catch-ups. Median seconds alone give 1.9 and 3.7. The baseline's own whole span is 2.9 times its median second. |

## Where the time went

These are from the mission's first minute, with profiles. Times are in ms.

| replica | withheld | commands taken | in it: half, 90%, 99% | a sync: half, 99% | to a peer and back: half | ran for, cores | executor | waited for a core |
|---|---|---|---|---|---|---|---|---|
| the quickest | 11% | 87,000 | 12.7, 19, 45 | 0.7, 3.4 | 4.2 | 1.72 | 0.56 | 0.20 |
| the third | 8% | 80,000 | 13.1, 20, 47 | 0.8, 4.4 | 4.4 | 1.88 | 0.60 | 0.19 |
| the fourth | 20% | 52,000 | 15.4, 30, 48 | 1.5, 8.7 | 5.4 | 1.85 | 0.64 | 0.30 |
| the last | 42% | 6,000 | 17.9, 46, 129 | 2.1, 32 | 9.7 | 1.47 | 0.60 | 0.47 |

A replica computed for 1.3 cores, sent and received for 0.17 and wrote its log for 0.14, and no thread was full. **A request waits for round trips of 4 to 5 ms, and the last replicas are last because of their hosts.**
The median was 1.5 times the skeleton's before, and below the skeleton's after. Since it lies at 20 ms, half of all requests miss here even in a good second.

| seconds to rejoin | reading the old folder | fetching | reading the new one | history | in all |
|---|---|---|---|---|---|
| away for 15 minutes; the coordinator was killed 2.4 s into the fetch | 7.0 | 20.0, for 384 MB | 2.7 | 2.6 | 32.5 |
| the coordinator, away for 40 s | 4.9 | 4.6, for 156 MB | 4.0 | 9.7 | 23.2 |

## Five edges of seven did not recover from the power cut

Two edges answered in about 20 ms again some ten seconds after the replicas voted. The other five had not when the run ended, 48 s after. Their medians were mostly 0.3 to 20 s, and 3.1 million requests timed out.
The generators dial again after `CLUSTERDOWN`. They shared those machines, and were themselves 0.4 to 13 s late, and at least one replica was not gaining. No profile was taken, so **we do not know whether the edges or the generators kept this going.**

## No rate gave a true baseline

We meant to judge p99 at a rate that the skeleton carries in time. Of four probes at 300,000 a second, on changing sets of machines, one missed about 2% and the others about 20 to 35%.
Half an hour later, the mission's machines missed 70% at 100,000 and 80% at 30,000. **A lower rate does not help.** Four busy loops lost at most 0.12 of a core on the first ten machines, where the skeleton then lost up to 2.7. So the hosts seem to be slow to wake a core, and not to stop a running one.

A short mission at 50,000 a second, on the six machines that had just been calmest, does not count either. Its skeletons missed 39 and 86%, and its baseline was slower than its checkpoints.
The report also refused it, since the script killed the coordinator's successor too. The script now looks again before it kills. With three of five down the store waited 4.6 s, and its audit passed.

## Groups that share five machines

These are closed loops of 12 s with 66908c50, through four edges, with a quarter of the keys, in the order 1, 2, 3, 3, 2, 1. The hosts withheld 0.9 to 1.6 cores of each machine, and 2.7 in the run with a star. Every audit was exact.

| groups | tagged `metered`, thousands a second | `accounts` | an executor, cores | a replica waited for, cores |
|---|---|---|---|---|
| 1 | 341\*, 560 | 333, 345 | 0.9 | 0.3 to 0.5 |
| 2 | 750, 760 | 486, 454 | 0.6 to 0.7 | 1.0 to 1.3 |
| 3 | 567, 594 | 462, 534 | 0.4 to 0.5 | 1.7 to 1.9 |
| 2, with `--pin-threads=false` | 717 | 431 | 0.6 | 1.3 |
| 3, with `--pin-threads=false` | 694 | 515 | 0.4 to 0.5 | 1.7 to 1.9 |

**On eight cores, a second group adds 35 to 40%, and a third adds little or takes away.** The tunnels take over a core and the hosts another, so the executors wait for cores and no longer fill one. We suspected that claims on cores crowd the other threads, but without them the threads waited as long.
So the deployments get no setting for this. We could not borrow several machines with more than eight cores, where it may pay.
