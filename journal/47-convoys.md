# Convoys: two round trips, and not a chain

**Problem.** With `TH.ALL` on skewed keys, pipelined through an edge, the median wait was nearly four times the edge's round trip. A command that shares keys with two waiting tickets joins the younger, which then waits for the older ([entry 18](18-holding-back-only-what-shares-a-key.md)). Commands on cold keys went ahead meanwhile, and each gave later ones something more to wait for. Yet RESP answers in order, so going ahead gained them nothing.

**Options.** Each rule says when a command joins the newest waiting ticket although they share no key (`experiments/convoys`). 300,000 commands/s through four edges, a twentieth of the keys, runs of 4 s on 28 cores. "Four of 1,000" is all `TH.ALL`, on four of 1,000 Zipf keys. The neighbours are those of [entry 49](49-busy-neighbours.md), at 60%. p99 in ms:

| joins if the ticket | four of 1,000 | `all-skewed` | on 16 connections | beside neighbours; miss share |
|---|---|---|---|---|
| never, as it was | 20.0 | 7.2 | 10.0 | 25.1, 27.1, 25.1; 4.7, 6.5, 4.9% |
| 1. is a transaction already | 27.7 | 7.3 | | |
| 2. that, or both are writes that must wait | 8.7 | 7.6 | 8.5 | 25.1, 25.1; 4.6, 5.3% |
| 3. that, or the command must wait anyway | 8.7 | 7.8 | | |
| 4. always | 8.7 | 7.3 | 6.8 | 23.6, 22.5; 3.2, 2.6% |
| **is a write, and the last ticket made** | 8.5 | 6.8 | 7.8 | 23.0, 23.0; 3.0, 3.0% |

**Choice.** The last. The fourth is as fast, but there a waiting add starts a convoy, so a pipeline of nothing but adds becomes transactions, which conflict and need a coordinator. The chosen rule also keeps the gate's argument against deadlock as it was: no ticket is younger than the one joined.

**The price.** More commands take the classic path: with one hot key the fast share fell from 49 to 39%. With adds, reads and debits mixed on a few keys, p99 rose from 6.7 to 7.8 ms (one run each). A command on a cold key may now share an `UNKNOWN` with the write before it.

**What failed.**

- Transactions were three times as dear to apply as we thought, because nothing fetched their keys ahead. The first comparison on a slower machine showed it ([entry 46](46-three-slow-workloads.md)).
- The simulator failed seed 23 at once, with every reply correct. Its judge took all parts of a lost transaction for steps on the first part's key, which had been true of plain keys until then. It now splits them by key.
- We expected a large gain on `all-skewed` itself. On a calm machine its chains are short, and there is next to none.
