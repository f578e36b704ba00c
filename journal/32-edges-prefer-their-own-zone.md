# Edges prefer their own zone

**Problem.** With three zones 20 ms apart, 87% of commands took the fast path, yet the median was two round trips. An edge dealt its packs to all five replicas in turn, so most commands crossed between zones once before the protocol began.

**Options.** Listing only the near replicas in `--replicas` would lose failover when they are down, and a zone flag is one more thing to get wrong. Neither was tried. Edges already ping every replica each second, and a ping measures the network alone, so they can find out by themselves.

**Measured** with norrland at 60,000 commands/s on 8,000 connections through six edges; one run each, of 10 or 15 s.

| | p50, ms | p90 | p99 | classic ballots alone: p50 | p90 | p99 |
|---|---|---|---|---|---|---|
| all in turn (as at 3e5fedd) | 45.1 | 47.1 | 67.6 | 47.1 | 67.6 | 69.6 |
| **near ones first** | 27.1 | 29.7 | 48.1 | 29.2 | 48.1 | 49.2 |

**Choice.** A replica is far if its ping takes over twice as long as the nearest's, and over 4 ms more. Health comes first, so a far replica is used as soon as the near ones are slow. The estimate rises slowly, so that one late ping moves nothing. The price is an uneven load: a zone's only replica takes all of that zone's commands.

**Wrong guesses.** We expected classic ballots to cost every command a second round trip between zones. They cost about a third of them that, so the fast path's gain at 20 ms is at p90, and the medians differ by only 7%. We also first compared the two with 60 pipelined connections, and got 42 against 48 ms. Replies come in order, so that mostly measured waiting behind the slowest command on the connection.
