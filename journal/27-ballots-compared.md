# Overlapping ballots against the alternatives, in simulation

**Problem.** Entry 02 chose overlapping ballots from a model that only counted delays. Nobody had run the published protocol on real histories, or looked beyond 5% conflicts.

**Method.** `go run ./experiments/ballots` (a few minutes). **Every figure here is simulated.** Five replicas; links in order, with the stated one-way delay plus up to 20%; syncs of 0.4 ms with group commit. Computing is free, nothing is batched and nothing fails. Each run ends with `cstruct` checking that all five learned the same history; all did.

- *Published* really computes glb, lub and ProvedSafe with `cstruct`. It is given every advantage: comparing histories costs nothing, and it recovers only once no fast quorum can agree.
- *Classic* is one leader's log at its best, three message delays. Our own classic path takes four.

"Writes" is the share of commands that conflict with everything on their key; the rest are blind adds. Latency is at the proposer, p50 / p99 in ms.

100,000 commands/s on a million keys, the hottest taking about 1%; three seeds of 30,000 commands:

| delay | writes | published | recoveries/s | overlapping | learned fast | classic |
|---|---|---|---|---|---|---|
| 100µs | 0% | 0.83 / 1.02 | 0 | 0.83 / 1.02 | 79.1% | 0.92 / 1.12 |
| 100µs | 1% | 0.83 / 1.02 | 1 | 0.83 / 1.02 | 78.9% | 0.92 / 1.12 |
| 100µs | 5% | 0.84 / 1.03 | 18 | 0.83 / 1.02 | 78.2% | 0.92 / 1.12 |
| 100µs | 25% | 0.84 / 1.31 | 58 | 0.84 / 1.10 | 76.1% | 0.92 / 1.12 |
| 100µs | 50% | 0.85 / 1.36 | 85 | 0.84 / 1.15 | 74.6% | 0.92 / 1.12 |
| 100µs | 100% | 0.85 / 1.38 | 110 | 0.84 / 1.17 | 72.9% | 0.92 / 1.12 |
| 750µs | 0% | 2.35 / 2.53 | 0 | 2.35 / 2.54 | 100.0% | 3.08 / 3.35 |
| 750µs | 1% | 2.37 / 4.13 | 24 | 2.35 / 2.54 | 99.7% | 3.08 / 3.35 |
| 750µs | 5% | 2.40 / 4.42 | 75 | 2.36 / 3.98 | 98.1% | 3.08 / 3.35 |
| 750µs | 25% | 2.46 / 4.80 | 164 | 2.37 / 4.13 | 92.4% | 3.08 / 3.35 |
| 750µs | 50% | 2.48 / 5.32 | 192 | 2.38 / 4.15 | 87.8% | 3.08 / 3.35 |
| 750µs | 100% | 2.48 / 5.46 | 196 | 2.39 / 4.16 | 85.1% | 3.08 / 3.35 |
| 5ms | 0% | 12.36 / 12.61 | 0 | 12.39 / 12.63 | 100.0% | 18.13 / 18.43 |
| 5ms | 1% | 12.54 / 24.18 | 35 | 12.39 / 23.87 | 98.5% | 18.13 / 18.43 |
| 5ms | 5% | 12.69 / 30.51 | 43 | 12.41 / 24.17 | 92.6% | 18.13 / 18.43 |
| 5ms | 25% | 13.75 / 36.14 | 43 | 12.44 / 24.27 | 79.3% | 18.13 / 18.43 |
| 5ms | 50% | 14.47 / 38.08 | 43 | 12.46 / 24.29 | 73.1% | 18.13 / 18.43 |
| 5ms | 100% | 14.80 / 38.89 | 43 | 12.47 / 24.30 | 70.1% | 18.13 / 18.43 |

2,000 commands/s on **one** key; fifteen seeds of 400 commands:

| delay | writes | published | recoveries/s | overlapping | learned fast | classic |
|---|---|---|---|---|---|---|
| 100µs | 0% | 0.73 / 1.01 | 0 | 0.79 / 1.01 | 87.7% | 0.79 / 1.11 |
| 100µs | 1% | 0.74 / 1.02 | 1 | 0.79 / 1.02 | 85.2% | 0.79 / 1.11 |
| 100µs | 5% | 0.77 / 2.03 | 13 | 0.82 / 1.15 | 75.4% | 0.79 / 1.11 |
| 100µs | 25% | 0.79 / 2.25 | 55 | 0.87 / 1.21 | 46.6% | 0.79 / 1.11 |
| 100µs | 50% | 0.81 / 2.33 | 94 | 0.91 / 1.21 | 26.9% | 0.79 / 1.11 |
| 100µs | 100% | 0.83 / 2.33 | 118 | 0.92 / 1.21 | 17.4% | 0.79 / 1.11 |
| 750µs | 0% | 2.21 / 2.46 | 0 | 2.26 / 2.48 | 100.0% | 2.88 / 3.25 |
| 750µs | 1% | 2.24 / 5.66 | 14 | 2.28 / 3.91 | 92.7% | 2.88 / 3.25 |
| 750µs | 5% | 2.32 / 6.28 | 60 | 2.36 / 4.01 | 67.0% | 2.88 / 3.25 |
| 750µs | 25% | 3.62 / 6.68 | 151 | 3.69 / 4.06 | 15.4% | 2.88 / 3.25 |
| 750µs | 50% | 4.41 / 6.86 | 184 | 3.71 / 4.05 | 1.8% | 2.88 / 3.25 |
| 750µs | 100% | 4.58 / 6.86 | 198 | 3.71 / 4.05 | 0.2% | 2.88 / 3.25 |
| 5ms | 0% | 11.80 / 12.32 | 0 | 11.86 / 12.37 | 100.0% | 16.86 / 17.79 |
| 5ms | 1% | 11.99 / 33.20 | 18 | 12.09 / 23.22 | 67.0% | 16.86 / 17.79 |
| 5ms | 5% | 21.99 / 38.21 | 41 | 22.38 / 23.38 | 10.3% | 16.86 / 17.79 |
| 5ms | 25% | 26.54 / 39.60 | 47 | 22.43 / 23.33 | 0.5% | 16.86 / 17.79 |
| 5ms | 50% | 27.20 / 39.81 | 48 | 22.43 / 23.36 | 0.0% | 16.86 / 17.79 |
| 5ms | 100% | 27.24 / 39.85 | 48 | 22.42 / 23.37 | 0.0% | 16.86 / 17.79 |

**Reading.**

- Against the published protocol, a collision costs only the commands in it. At 0.75 ms and 1% writes, 24 recoveries a second already lift its p99 to 4.13 ms, against our 2.54. Our p99 stops at four delays and a sync; its goes on to 39 ms where ours is 24.
- Its median is as good as ours on uneven keys until delays are long, and a little better on one key at 0.1 ms.
- **At 0.75 ms and beyond, classic ballots alone have the better p99 once more than about 1% of commands miss the fast path**: 3.35 against 3.98 ms at 0.75 ms and 5% writes, and 18.4 against 24.2 at 5 ms. On one contended key they win the median too. On uneven keys our median is at least 22% lower at 0.75 ms and 31% lower at 5 ms, whatever the share of writes.
- At 0.1 ms the sync dominates and all three medians are close. A fifth of our commands then finish by the classic path even with no conflicts, presumably because it needs three syncs out of five and not four.

**Choice.** Overlapping stays. It has the best median on uneven keys wherever the network matters, and commuting commands need no coordinator, which this experiment does not reward since nothing fails. The price is one message delay at the tail. A three-delay classic path might remove it, and is worth trying for clusters that span regions.

**Wrong guesses.** We expected classic ballots to lose everywhere but at the highest conflict rates; at the tail, on the slower networks, they win from 1 or 5% on. Our first jitter was exponential: on a busy link every message waits behind the latest, so a 5 ms link behaved like one of 7 ms for all three protocols (medians of 15.5, 15.6 and 21.7 ms with no conflicts). It is now bounded.
