# 8402. The harder target, at full size

This answers the last of [three questions](8400-three-questions-for-separate-machines.md). It took 137 core-hours.
**The target was missed by far. Three groups answered 683,000 of 2 million commands a second, and their peak was 1.9 to 2.3 times one group's, where 2.7 was asked.**
The zone's cut lost nothing, and the other zones kept their rate. No answer was wrong. The executors are what is full, and the hosts took a fifth of their time.

It ran 65a1a4a3 once, on thirty 8-core virtual machines: three groups of five replicas, and fifteen edges with their generators. Each group lay two, two and one in three zones. We added no delay, since any round trip already took 3 ms.
[The workload](../test/machines/harder.json) had 100,000 connections, 190 million keys and 400,000 customers, which loaded in 202 s. The customers' 11 million teams and API keys are made as they are used, and we did not count how many were.
A call is two commands, so accounts were 64% of the traffic. The hosts withheld 0.8 to 2.7 cores of the mean replica's eight, and up to 5.5 of one's for ten seconds.

| | offered | answered | p50, ms | p99 | worst 10 s missed | 47.9 million counters and customers |
|---|---|---|---|---|---|---|
| the skeleton, before; after: the limit | 2,000,000 | all | 28; 21 | 434; 705 | 65%; 53% | |
| the skeleton, after | 400,000 | all | 17 | 72 | 39% | |
| a rate that is carried, 40 s | 400,000 | all but 32 commands | 21 | 197 | 57% | agree, within the 2,176 that those leave open |
| the peak, in a closed loop, 30 s | | 609,000 | 113 | 786 | | agree, within the same |
| a zone cut off for 35 s of 100 | 500,000 | 439,000 | 23 | 451 | 91% | agree, within what the failures leave open |
| of that, the gateways in the other zones | 333,000 | 332,000 | 24 | 492 | 91% | |
| **the target,** 30 s | 2,000,000 | **683,000** | 152 | 33,600 | 99.9% | likewise |

At 400,000 a second the store missed 1.5 times what the skeleton did, but so high a baseline judges nothing. A replica used at most 9,801 MiB of memory and 4,722 of disk, under bounds of 16,384. Six checkpoints agreed.

## Three groups against one

The hosts change by the minute. So the three groups first ran at the same time as separate stores, each with five edges and a third of the keys, and then as one store. These are closed loops of 15 s, with 6% of the keys.

| thousands a second | each alone | as one store | times their mean |
|---|---|---|---|
| first | 293, 333, 369 | 509\* | 1.5\* |
| second | 292, 338, 311 | 734 | 2.3 |
| with all the keys, against the second | | 609 | 1.9 |

The groups' shares were even: 207, 218 and 191 thousand at the full size. But each connection's answers come in order, so **in a closed loop the slowest group paces the others.** The median command stayed 23 to 33 ms in that group's replicas, and 9 to 18 in the others'.
Under the open overload each group answered about 230,000 with all the keys, which is 2.2 times the one group's 314,000 with a fiftieth of them.

\* **This run does not count, and its audit failed.** Three generators were still loading 1 to 3 s after the others had begun to send. Loading sets each counter, so it overwrote what had been added.
All 58 wrong sums were too low, and all were in the stream that is loaded last. Every other run loaded in time and passed. We did not reproduce it. The script now refuses such a run.

## Where the time goes

These are from profiles of all thirty processes. A triple is the least, the median and the most among the replicas. Cores are means.

| | 400,000 a second | the peak | the target |
|---|---|---|---|
| ms in a replica: the median command | 7.7, 9.2, 25 | 9.4, 15, 33 | 17, 21, 36 |
| the slowest 1% | 19, 62, 307 | 48, 84, 520 | 225, 391, 772 |
| a round trip to a peer, ms | 2.9, 5.1, 18 | 2.9, 4.5, 12 | 4.2, 4.8, 8.9 |
| a sync, ms | 0.3, 0.4, 3.7 | 0.3, 0.5, 2.2 | 0.4, 0.4, 1.2 |
| withheld from its machine, % | 2, 15, 61 | 1, 16, 43 | 6, 18, 37 |
| a replica ran for; waited for a core | 1.5; 0.33 | 1.9; 0.33 | 1.9; 0.27 |
| **the executor,** cores | 0.48 | 0.67 | **0.80** |
| the protocol and the request path | 0.28 | 0.30 | 0.29 |
| deltas and merges; the log | 0.17; 0.17 | 0.34; 0.18 | 0.29; 0.14 |
| sockets | 0.19 | 0.17 | 0.15 |
| an edge ran for; of that, in sockets | 1.2; 0.6 | 0.4 | 4.0; 1.9 |

- **The executor is the limit.** At the target it ran for 0.8 of a core, and the hosts withheld the rest. A command took it 3.4 µs. So whole cores would give three groups 880,000 a second, and we reached 78% of that.
  The target needs 1.5 µs, or nine groups on these hosts. A replica uses under two of its eight cores, but [more groups on one machine](8401-the-briefs-run-whole.md#groups-that-share-five-machines) gain at most a half.
- **Below the peak, a request waits for the network and for crowded hosts.** In the one group whose hosts were all fairly calm, p99 in a replica was 19 to 22 ms. The last replicas and edges are those that lost half their time. Their syncs and round trips take several times as long.
- **The edges are next.** At 133,000 lone commands a second, an edge and its generator took about 85% of their machine.

## The zone's cut

The zone had one replica of the first group and two of each other one, but no coordinator. The other zones' gateways were answered at 99% of their rate or more in every second of the cut. They missed 34 to 59% of a second before it, and 41 to 78% during it.
**The return cost more than the cut.** The five replicas applied the history for 16 to 56 s. Meanwhile those gateways missed up to 97% of a second, and got most of their 153,179 `TRYAGAIN`s.
A load of 3,000 commands a second was recorded in each zone. All three records, of 1.3 million commands together, are linearizable.

## Four edges did not refuse in time

At the target, eleven edges refused most commands at once, and answered the rest with medians of 40 to 164 ms. **The other four had medians of 0.9, 2.3, 2.6 and 23 s.** Their own histograms show that the commands waited inside them.
Two of those had lost 35 and 53% of their time to their hosts. The other two had lost only a tenth, and they got two and three times an even share of the answers.
Their profiles have less time in sockets and more in copying memory, as long queues would cause. We did not find what lets those queues grow. It may be what also kept five edges [from recovering after the power cut](8401-the-briefs-run-whole.md#five-edges-of-seven-did-not-recover-from-the-power-cut).

## What we got wrong

- **We allowed nine minutes for the load,** from the slower of two small ones. Thirty machines were idle for over five of them.
- **The rehearsal found that `bench` gave up its load** when a group was still starting and refused a tier. It now tries again.
- **The rehearsal had two groups and no delay between zones,** since three groups did not fit on its cores.
