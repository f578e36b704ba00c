# 7820. Where the time goes, with accounts

**Problem.** [The new credit](7500-the-queue-is-measured.md), [the edge's rounds](7700-a-crowd-in-rounds.md) and accounts had hardly been timed on calm cores.
**The executor is still what is full. `accounts` misses both of its targets, and the credit starved some edges until one constant changed.** No wrong answer was reported. One crowd on a busy host had 403,351 failures, which its script does not tell from wrong answers.

All runs have five replicas and four edges on 32 AMD cores, as in [6802](6802-where-the-time-goes-after-the-rebuild.md). We took six machines. Each was first tried with 20 busy cores, of which the hosts withheld 0.1, 2.3, 0, 0, 0 and 0.2%, so none was given up.
That told little: three turned busy later. No run is left out. Short runs have a quarter of the keys and last 5 to 12 s, and their host withheld at most 0.6% unless that is said.

## Before and after the new credit

These are three of each, in turn. The newer program read the constants below from its environment.

| | 9d8fd76d | 53925de9 |
|---|---|---|
| `metered` at 300,000 a second: missed, % | 0.06, 0.01, 0.061 | 0.002, 0.081, 0.001 |
| its p99, ms | 12.5, 10.8, 10.8 | 9.5, 12, 7.9 |
| peak of `metered`, thousands | 585, 584, 604 | 549, 521, 590 |
| its p99 | 64, 70, 64 | **213, 234, 328** |
| peak of `calls` | 135, 116, 143 | 117, 121, 129 |
| its p99 | 401, 459, 360 | **1,966, 1,770, 1,409** |
| `accounts` at 300,000: missed; the host withheld 4.4% of the first | | 21, 6.8, 12 |
| its p99 | | 819, 152, 688 |
| peak of `accounts`; 2.3% of the first | | 313, 338, 325 |

The mean peaks fell by 6 and 7%, and the ranges overlap. The tails grew fourfold while the medians fell, since **four equal edges got unequal parts:** 220, 47, 34 and 31 thousand a second in one run.
We first blamed the aim, which grows with the path and might feed a busy edge. That was wrong. The term that evens the windows out was too weak:

| single runs, on two more machines | peak of `metered`; p99 | peak of `calls`; p99 | peak of `accounts`; p99 | `accounts` at 300,000: missed, % |
|---|---|---|---|---|
| 1 / (4 √window), as it was | | | 321, 358; 623, 524 | 23 (7.3% withheld), 11 |
| that, and an aim that is always 5 ms | | 123; 1,933 | 346, 339; 557, 541 | 27 (1.2%), 6.9 |
| 1 / √window | 524; 86 (1.2%) | 106; 606 | | |
| **2 / √window,** which afc42886 has | 609, 580; 70, 58 (2.6% of the second) | 131; 385 | 351, 361; 328, 434 | 14, 8.4 |

The third row and the second `metered` of the fourth also had a change to what is excused in an overload. The p99 of `accounts` at its peak is still seven to ten times its mean wait, so its edges may still be uneven. We did not look again.

## At the peak

These are single runs of 53925de9 with [test/where](../test/where). Cores are the mean for one replica or edge.

| | `accounts` | `metered` |
|---|---|---|
| the host withheld | 0.9% | 2.3% |
| answers a second, while watched | 332,000 | 523,000 |
| ms in a replica: half, 99% | 7-8, 19-47 | 9-10, 33-48 |
| ms in an edge: half, 99% | 17-73, 50-877 | 32-35, 87-97 |
| a sync: half, 99% | 0.6, 2.0 | 0.6, 2.4 |
| a replica ran for; waited for a core | 2.58; 0.26 | 2.98; 0.57 |
| **the executor** | **0.98** | **0.97** |
| the protocol; the request path | 0.33; 0.13 | 0.47; 0.24 |
| deltas and merges; the log | 0.34; 0.15 | 0.31; 0.15 |
| sockets; sleeping and waking | 0.32; 0.19 | 0.38; 0.28 |
| an edge ran for | 0.60 | 0.87 |
| the executor's µs for a command: in the cluster; in a replay | 3.0; 2.05 | 1.8; 1.19 |

We had thought that `accounts` peaks at 0.4 of `metered`, and looked for a second bottleneck. There is none: it is 0.6, as the replays predict, and the 222,000 of [7800](7800-the-tail-traced.md) came from an older commit.
Of its executor's time, 30% writes records, 20% loads levels and 12% fetches records ahead. The CRCs, which are part of those, take 8%. `cmd/tallyhouse/cpu.pgo` has no accounts in it, which may be worth [about 4%](7000-following-the-executor.md).
At 300,000 a second the executor is at about 85% of its peak, so it makes up a delay only slowly. The target of 800,000 needs 1.25 µs, which means fewer records for a command, or several groups.

## Claims on a busy machine

A crowd is 40,000 connections at 300,000 a second, with a tenth of the keys. The rules are in [a patch](../experiments/crowd/busy-machine.patch). Each row is one turn. The figures are miss shares in percent, with what the host withheld in brackets.

| | claims as they are | none while the machine is over two thirds busy | given back at 20% idle, and taken at 30% | never any |
|---|---|---|---|---|
| a crowd, by scripts/scenario | 1.6 | 0.93 | 2.7 | 1.6 |
| by experiments/crowd/in-turn | 58 (5.3) | 40 (8.4) | | 89 (13.7) |
| again | 19 (1.1) | 5.6 (0.7) | | 1.3 |
| again | 0.55 | 0.61 | | 0.86 |
| pipelined `metered` | 0.001 to 0.081, above | 0.001; 19 (12.9); 0.099 | 0.025 | |

Both rules left a crowd no claims, where it has five to seven, and left `metered` its 18 or more. So the crowd's last three columns ran alike, and they differ among themselves by as much as from the first.
**Nothing clearly won, so the rule is unchanged.** In the two calm turns claims did no harm. They may when the host withholds a little, and the rule on the whole machine is the one to time again then.

## Whole runs

Three are in [runs.txt](../docs/benchmarks/runs.txt). The hosts withheld 5.4% of e40ba062's, and 0.06 and 10.7% of afc42886's, with spells of up to 46%.
One calm run does not replace three, so the main tables stay. Its peaks are in the ranges of 664347b9, but that `norrland` is 4% above and `plans` 3% below. `norrland` missed 0.024%, which is over its target.
Beyond the peak, `calls`, `plans` and `requests` now miss 60 to 70%, where they missed 83 to 99%, though some answers still take a second.
