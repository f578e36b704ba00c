# 6803. The rebuild on separate machines

On one machine, 40,000 connections cannot be judged: the generators and edges need most of the 32 cores, and the replicas get what is left ([6800](6800-where-the-time-goes-before-the-rebuild.md)).
**With a machine for each replica and edge, what do the brief's 40,000 gateways get from the rebuilt code and from 0.3, and what is full at the peak?**

**These machines could not answer the first half,** since the skeleton itself missed a quarter. They did show that a replica's executor is what fills, and that a request waits mostly for round trips.

[scripts/machines](../scripts/machines) ran 21e201ce and dab38e5e once each, on five 8-core virtual machines for replicas, and ten 6-core ones with an edge and its generator each. There were 40,000 connections and all the keys.
The links are tunnels, which take about a core of each replica. A round trip between replicas took 4 to 8 ms. The hosts withheld 15 to 28% of the average replica's machine, and up to 58% of the worst.
That commit still had the first credit of [the new overload rules](../docs/internals/overload.md), which proved too tight.

| 25 s | answers a second | p50, ms | p99 | missed | failed | replicas fell behind |
|---|---|---|---|---|---|---|
| the skeleton, before and after, 15 s: the limit | 300,000 | 10.8; 14.3 | 74; 86 | 28%; 25% | 0 | |
| `metered`, 0.3 | 300,000 | 20.0 | 143 | 65% | 0 | 14 times |
| `metered`, rebuilt | 300,000 | 17.4 | 80 | 41% | 0 | never |
| `calls`, rebuilt, offered 200,000 | **79,000** | 135 | 836 | 100% | 3,028,570 | 10 times |

No answer was wrong, and the counters were exact. So `metered` is within 1.2 to 1.6 times the limit that these machines set, and `calls` is far beyond what they can apply.

## Where the time went

The rebuilt code on `metered`. Times are in ms, for half, 90% and 99% of the commands, read from histograms.

| | commands taken | in it | a sync: half, 99% | to a peer and back: half, 99% | ran for, cores | executor | waited for a core |
|---|---|---|---|---|---|---|---|
| the quickest replica | 103,000 | 10.7, 19, 46 | 0.4, 1.6 | 4.0, 42 | 1.64 | 0.45 | 0.11 |
| the second | 90,000 | 11.9, 19, 48 | 0.5, 2.6 | 4.2, 40 | 1.76 | 0.50 | 0.19 |
| the third | 65,000 | 11.2, 19, 56 | 0.9, 5.0 | 4.6, 41 | 1.78 | 0.60 | 0.25 |
| the fourth | 29,000 | 15.1, 31, 50 | 1.7, 9.4 | 5.5, 41 | 2.06 | 0.76 | 0.33 |
| the last | 14,000 | 14.9, 35, 85 | 1.6, 19 | 8.0, 49 | 1.40 | 0.50 | 0.53 |
| two of the edges | 30,000 | 16-17, 35-42, 66-89 | | | 1.0-1.1 | | 0.06-0.18 |

- **A request mostly waits for the network.** A median of 17 ms is about four round trips of 4.3. A replica computes for 1.1 cores, sends and receives for 0.2, and writes its log for 0.13. Its log waits for the disk 70% of the time. An edge spends 0.63 of its core in sockets, and 0.26 on commands.
- **The last replicas are last because of their machines.** Their syncs take four times as long, and they wait three to five times as long for a core. The edges move work off them.
- **Under `calls` the executors took 0.65 to 0.9 of a core,** which is all that their hosts left them: 8 to 11 µs for a command. No coordination can mend that.

## A wrong guess

We meant to find the peaks too, by closed loops of 6,400 commands. At a round trip of 20 ms those cannot pass 320,000 a second. They gave 245,000 for `metered` and 284,000 for `norrland` with no thread half busy, so they measured only their own depth.
The script now keeps eight times as many in flight.
