# 1641. Order without round trips

**Problem.** Through an edge, a command waited for the reply to the last one on its key, and those that waited went as a transaction. On skewed keys, every deep pipeline paid two round trips.

| option | verdict |
|---|---|
| Send in order to one replica, and trust its lane | Not built. A refused or set-aside command is passed by the next, and then cannot be retried. |
| Name predecessors only on hedges and retries | Not built. The first copy of a follower has the same fault. |
| Let an early command wait in the replica | Not built. It needs saved state and a bound, for a rare case. |
| Order only writes, and let reads wait | Not built. Reads and writes in turn on a hot key would cost a round trip each. |
| **Every copy names its predecessors, and the machine refuses one that is early** | Chosen. |

- A follower conflicts with its predecessors' numbers, and not only on its keys. Otherwise two adds, or a hostile client, would make replicas differ.
- A chained read keeps its reply. If that is lost after the next write has run, nothing else can give it.
- All failures take one path: the chain breaks, copies in doubt are [withdrawn](1640-withdrawing-a-number.md), and the rest go through the gate. In the runs below at most one chain broke at the edge that we watched.
- The gate and its transactions could not be deleted. Scripts, long replies, format 7 and connections straight to a replica need them, and they keep adds on a hot key commuting. So a connection uses a chain only after a real conflict.

**This change alone.** 32 AMD cores, four edges, 64 connections, a tenth of the keys, three runs of 6 s each way. The host withheld cores in the first run of the gate.

| | gate | chains |
|---|---|---|
| `norrland`, peak, thousands/s | 574; 647; 674 | 709; 737; 762 |
| `metered`, peak | 306; 330; 340 | 362; 371; 396 |
| `norrland` at 300,000/s, p99 in ms | 40; 21; 18 | 21; 17; 20 |
| `metered` at 300,000/s, p50 | 125; 44; 28 | 22; 16; 18 |
| `metered` at 300,000/s, p99 | 1,212; 131; 104 | 104; 72; 111 |
| cores, `norrland` at 300,000/s | 11.7; 11.5; 11.1 | 12.8; 12.4; 12.3 |

We had expected this wait to be most of p99, and it was not. The executor was full, so commands now queue in the replicas instead. In single runs on a [later build](1642-what-pace-and-sessions-cost.md), `norrland` had the same peak with and without chains. On four starved cores chains gave no more, and a p99 up to 60% longer, while hedges used up their budget.

**What failed.** A connection stopped reading while it waited to begin a chain. On starved cores, the input that piled up made a closed loop look like a storm, and in half the runs it got `TRYAGAIN`. We first blamed the split of its first burst, and mending that left 12 runs of 14 failing. Ignoring a backlog while a process wakes gave 0 of 10, but made it miss real storms in four tests. Reading on gave 0 of 12.

**The check.** The simulator's connections now use chains and send short pipelines, and its judge holds each connection to its order. Of the three planted bugs that it is asked to find, the slowest took 76 seeds.
