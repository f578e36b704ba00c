# 2090: Groups on separate machines

On one machine, groups share its cores and its disk, so [it cannot say](1721-what-groups-cost-an-edge.md) what they add. That leaves two questions.

1. Do three groups carry 2.6 times what one does, at the same miss share?
2. What do 15 replicas of eight cores reach of the target: 2 million commands a second of tagged `metered`, 200 million keys and 100,000 gateways, with a replica killed at the peak?

A lone request costs an edge and its generator about 33 µs each, so the target's gateways alone take 132 cores. The least that can answer is 15 machines for the replicas, and 30 of eight cores for the gateways.

**Both were missed.** Three groups answered 2.7 times as much as one when both were overloaded, but about 2.1 times at the same miss share. The target's run answered 1.6 million a second, nearly all of them late. No answer was wrong in any run.

## The machines

1f4c5730 ran `scripts/machines` on 45 virtual machines of eight AMD EPYC cores. Each of 30 had an edge and its generator, which sent lone requests on 3,333 connections.
The links are tunnels that took about a core of each replica, with a round trip of at least 2 ms. The hosts withheld 0.3 to 1.4 cores from a group's average replica, and up to 3.5 from the worst.
That varied between machines and between runs, and each figure is one run. The bounds were 18 GiB of disk and 20 GiB of memory.

## One group and three

First the three sets of five ran side by side as separate clusters, each with ten edges and 3 million keys. Then they were one store, with all 30 edges and 9 million keys.
A run lasted 15 s, which is less than an id lives, and the skeleton's 10 s. The skeleton does not route, so it had an edge for each group on each gateway's machine.

| | offered, thousands a second | answered | p50, ms | p99 | miss share, % |
|---|---|---|---|---|---|
| one group, on each set | 150 | all | 13, 10, 11 | 29, 22, 24 | 9.3, 1.7, 2.8 |
| | 300 | all | 16, 13, 12 | 38, 27, 27 | 31, 9.4, 4.7 |
| | 450 | 450, 449, 450 | 23, 18, 15 | 53, 42, 41 | 72, 39, 25 |
| | 667 | 601, 499, 649 | 303, 639, 180 | 1,442, 1,638, 1,278 | 100 |
| three groups | 375* | all | 14 | 38 | 15 |
| | 780 | all | 16 | 40 | 30 |
| | 900 | all | 18 | 42 | 37 |
| | 1,350 | 1,340 | 86 | 1,081 | 94 |
| | 1,933* | 1,595 | 967 | 1,737 | 100 |
| the skeleton, three groups | 900 | all | 8.7 | 25 | 1.9 |
| | 2,000 | all | 9.2 | 23 | 1.7 |

\* We allowed too little time for loading, so five generators missed the start of the first, and one that of the second. Their answers were checked, but these two runs have no audit. All the store's others passed theirs.

On a straight line between its rows, the average single group misses 30% at 372,000 a second, and 37% at 410,000. So three carry **2.1 and 2.2 times** as much. Against the slowest set alone they carry 2.7 and 2.8 times.
The run at 375,000 gives only 1.3 times. No run came near a miss share of 0.1%, nor did the skeleton, so these machines cannot compare the two where an operator would run them.

- **The gateways were not the limit.** At 2 million their machines used 3.7 cores of eight, and the busiest 4.9. An edge took 36 µs for a command with three groups, and 35 with one. We had guessed 66 µs for an edge and its generator; with the tunnel they took 56.
- **A replica's cost follows its own group's rate.** It used 1.9 cores at 300,000 a second, alone or as one of three. Overloaded, it used under 3 of its eight. We did not record its threads.
- **The spread is uneven.** The groups had 36, 33 and 31% of the commands, which by itself allows 2.8 times. The busiest shared limit is 4% of all commands, and a key cannot be divided. We did not try unequal ranges of slots.
- **The largest share fell to the slowest set.** That may explain most of the gap. We did not move the groups round to see.

## The target

Loading 200 million keys through the edges took 139 s. Then 100,000 connections offered 2 million commands a second for a minute, and the first group's coordinator was killed at 40 s.

| | answered, millions a second |
|---|---|
| before the kill | 1.71 |
| the five seconds after it | 1.0 |
| the rest | 1.60 |

The median was 967 ms, p99 1,704, and the miss share 100%. Of 120 million commands, 23 million got `TRYAGAIN` and 96,036 `UNKNOWN`. Three checkpoints agreed, and 50 million counters were within what the open commands allow.
A replica's peaks were 9,312 MiB of memory and 3,877 MiB of disk. We did not run so many keys at a rate that the store can hold.

**The first group answered nothing for about five seconds.** It had a new coordinator within 40 ms. But under overload two of its replicas had fallen behind and were not gaining, since nobody slows down for them.
The kill left two that were current, and the group waited until a third had replayed its history. Each of the other groups also had a replica that served nobody. So a group that is overloaded for long has no replica to spare.
Admitting less while a bare majority keeps up would shorten that wait, at the cost of the peak. We did not try it here.

## Not run

The [split under load](1911-what-a-split-costs.md) was not timed again.
