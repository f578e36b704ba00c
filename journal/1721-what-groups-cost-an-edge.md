# What groups cost an edge, and what would limit 200

`experiments/groups/measure` sends `metered --tagged` at 50,000 commands a second through one edge, for 3 s. Everything shares one
machine and one disk, so this says what an edge pays, and nothing of what separate machines would carry.

**Lone requests on 200 connections.** 32 AMD EPYC cores, medians of three runs:

| groups × replicas | edge, µs a command | commands a pack | idle edge, % of a core | resident MiB | p99, ms |
|---|---|---|---|---|---|
| 1 × 3 | 46.5 | 61 | 5 | 48 | 10 |
| 3 × 3 | 48.6 | 26 | 4 | 62 | 18 |
| 8 × 3 | 51.0 | 13 | 4 | 73 | 32 |
| 32 × 3, saturated | 20.2 | 34 | 7 | 97 | 434 |
| 1 × 1 | 47.6 | 43 | 4 | 48 | 9 |
| 32 × 1 | 55.6 | 3.4 | 4 | 74 | 22 |
| 200 × 1, saturated | 22.1 | 21 | 6 | 209 | 3,211 |

Runs differ by a tenth or more. The gateways' sockets take most of the time. The saturated rows look cheap only because late replies
share writes: the machine could not carry 96 or 200 replicas at this rate. With 200, 5 to 79% of the requests failed, and with 32 × 3,
7% in one run.

**Pipelines on four connections** (`CONNECTIONS=4 TICK=5ms`). Four shared cores, two runs, one replica a group:

| groups | edge, µs a command | commands a pack |
|---|---|---|
| 1 | 5.3, 6.4 | 125 |
| 3 | 6.4, 6.8 | 46 |
| 8 | 8.0, 8.6 | 20 |
| 32, saturated | 7.0, 8.7 | 19 |

So routing itself is small, and **the cost is in smaller packs,** at roughly 30 to 60 µs each. A tagged key's slot takes 30 ns. An untagged key
of 52 bytes took 136 ns by a table of one byte, and takes 49 by eight. A turn passes over the groups that have no input and nothing due.

**One cluster** goes through the same router, which then reads no key. `BenchmarkManySources` took 2,380 ns before it and 2,375 after,
as medians of five alternating runs that ranged from 2,156 to 2,912.

The guess was that memory would grow most. It is under 1 MiB a group from 32 on.

## What would limit 200 groups

1. **Batching ends.** An edge at 150,000 a second sends each group 750, so nearly every command is a pack, in both directions. That
   doubles what a lone request costs the edge. It is worse for replicas, which would read a socket for every command. A longer pace
   trades latency for that. Edges that each serve some groups, behind gateways that choose by customer, would keep the packs.
2. **Connections and sessions.** Each edge has 1,000 links, and a session in every group. Tens of thousands of Go clients cannot dial
   replicas. Behind an edge each still leaves a session in every group, since its acknowledgements have no key and go to all.
3. **Skew.** A slot is never divided, so the busiest customer, a shared limit or an Envoy domain must fit in one group. At a Zipf
   exponent of 1.15 the first key alone has about a sixth of its stream.
4. **Whatever asks everybody.** `DBSIZE`, `TH.FORGET`, an unknown script and a backup need all groups, and one of 200 is down 200 times as
   often. An open status page asks 1,000 replicas each second.
5. A cursor has room for 256.
