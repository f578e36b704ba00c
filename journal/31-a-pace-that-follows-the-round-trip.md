# A pace that follows the round trip

**Problem.** The first run on separate machines (five 8-core replicas, 30 edges, 30 generators, 40,000 connections, 300,000 commands/s) had a p99 of 30 ms, and missed 8%. The replicas' own processes used 1.3 cores of their 8.

**First, the generators.** A bare echo on the same connections had a p99 of 21 ms, and the generators reported being 12 ms late themselves. Each 2-core generator was talking to all 30 edges, and the network's tunnel took most of its processor time. With one edge for each generator they were 0.3 to 1.3 ms late, and the echo's p99 was 3 to 7 ms. We had by then swept eight settings of the store, all with a p99 of 27 to 29 ms, and learned nothing from their tails.

**Then, packs.** At a pace of 250 µs, 30 edges send 118,000 packs of two or three commands a second. Each brings one or two packets of replies. Runs of 7 s; "turn" is the least mean time between a replica's turns, and segments are those of the busiest replica's machine, the tunnel's included.

| edge's pace | turn | segments/s | p50, ms | p99, ms | fast path |
|---|---|---|---|---|---|
| 250 µs | 250 µs | 237,000 | 12.0 | 19.5 | 65% |
| 1 ms | 250 µs | 168,000 | 7.6 | 12.5 | 83% |
| 1 ms | 100 µs | 191,000 | 7.6 | 12.5 | 83% |
| 1 ms | 750 µs | 113,000 | 8.5 | 13.1 | 78% |
| 1.5 ms | 250 µs | 150,000 | 7.6 | 12.0 | 82% |
| 1.5 ms | 400 µs | 134,000 | 7.4 | 11.3 | 86% |
| 2 ms, twice | 250 µs | 154,000; 151,000 | 7.3; 7.6 | 10.8; 12.5 | 90%; 84% |
| 3 ms | 250 µs | 138,000 | 8.5 | 12.3 | 82% |
| **a third of the round trip**, twice | 250 µs | 154,000; 156,000 | 7.4; 7.4 | 12.0; 12.0 | 84%; 84% |

**Choice.** Three packs in a round trip, between `--pace` and eight times that. A fixed 2 ms did as well here, but would add a millisecond where the whole round trip is one or two. An edge cannot know how many others there are, but it does see the delay that they cause together. It settled at 1.7 ms. `--pace 2ms` and the commit before this one give the losers.

**Wrong guesses.** We expected the replicas' paces to matter, since most of their packets go to each other. From 100 to 600 µs they changed nothing that we could tell from noise, and at 1 ms they cost 2 ms. We also expected needless hedges and elections on this noisy network. Hedges stayed under 0.1% of commands, and `--hedge-delay 25ms` and `--threads` 1 and 2 gained nothing, though those three were tried only under the late generators.
