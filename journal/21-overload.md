# Telling overload from a stall

**Problem.** After an election a queue should be waited in: it drains, and nothing need fail. Under overload the same queue makes every answer late. An edge must tell which it has, and a bulk loader's standing queue is a third case, which must not be refused either.

**Design.** In flight is limited to the best recent rate times (two calm round trips and some queueing). Normally the queueing is 100 ms and commands are patient for 1 s. Under overload it is 6 ms, and whatever cannot be sent within 5 ms gets `TRYAGAIN`. The question was when to switch.

**In the fake cluster** of `internal/courier`, offered three times its peak. Commands answered within 20 ms, in each of the burst's three seconds:

| overload begins | peak of 8,000/s | peak of 100,000/s |
|---|---|---|
| at the first drop (with at least 4,096 in flight) | 145, 0, 6,225 | 23,166, 99,818, 100,010 |
| when the queue grows by a quarter of the throughput for 250 ms (at least 1,024) | 4,035, 8,000, 8,001 | 67,901, 99,969, 99,960 |

**With real replicas** the second rule failed. We confined all five to one shared core, and callers gave up after 250 ms and retried once. After a hiccup the retries held the load about a fifth over the peak, too little to be noticed. The queue passed 250 ms, and from then on nothing was answered in time. The limit made it worse: it had grown to 45,000, because the round trip that it caused was taken for calm, and because the best of raw 50 ms rates was well above the real rate.

**Choice.** Overload begins when the backlog has gained 200 ms of work, however slowly, and a period counts for no more than was answered in it. So a stall counts for nothing, and one burst for little. A round trip measured while the limit binds cannot raise the limit. The rate is smoothed.

The same experiment then, once, at 100,000 commands/s with 4 s at 300,000, on a machine at a load of 24:

| | |
|---|---|
| answered within the callers' patience, in each second of the burst | 115,000, 82,000, 164,000, 172,000 |
| closed-loop peak on one such core, in another run | 94,000 |
| failures in the two seconds after it | 297, 0 |

Later in that run the core slowed again, and for four seconds 21 to 57% of requests failed, but it recovered. Next to nothing was answered within 20 ms during the burst: five replicas on one core take 35 ms even at the tight limit. Goodput within 20 ms is so far shown only in the fake cluster.

**Wrong guesses.**

- That the first rule's 78% came from one pack taking the whole limit. Capping packs changed nothing, and was removed.
- That hedges are harmless at the limit. They take the place of new commands, and turned a bulk loader's steady queue into a growing one. There are none now while the limit binds.
- That a round trip measured at the limit's floor is a calm one. It can be the tail of a backlog, which made the limit large again.

## A real storm

Five replicas on four cores, four edges, 64 pipelined connections at 100,000/s with 6 s at 1,200,000/s; callers give up after 250 ms and retry twice, at once. (`scripts/scenario overload` does the like with the `burst` workload.) Goodput collapsed, and stayed down after the burst. There were three causes.

1. **The backlog was out of sight.** Once every pipeline was full, the rest stood in sockets, and the edge saw callers that wait for their replies: in one run it refused nothing at all. Now the RESP server tells the edge of a full pipeline. Eight of those, holding 200 ms of work for a quarter of a second, are overload.
2. **Replies came in clumps.** The backlog's rise between two counted for nothing, and its fall in full. An edge with 85,000 queued was not overloaded. Now lulls are skipped. In the fake cluster that was noticed after 2.6 s, and now within one.
3. **The tight limit spiralled down.** With a round trip longer than the limit allows for, the rate falls, and the limit followed it. Under overload the best rate now halves in seven seconds at the most.

Also, an edge now refuses the excess before its one loop, and without allocating. We did not measure that alone.

Goodput is thousands of requests a second that got an answer at some attempt, over the burst. The machine has 32 cores and was shared with other work, the replicas' four included, so each run has its load average.

| | load | goodput | worst second | failures end after the burst |
|---|---|---|---|---|
| before | 44 | 120 | 87 | 5 s |
| before | 89 | 88 | 5 | not in 8 s |
| before | 104 | 25 | 0 | not in 8 s |
| only the third mended | 53 | 90 | 37 | not in 8 s |
| the first and third | 53 | 305 | 231 | 1 s |
| the first and third | 95 | 224 | 34 | 1 s |
| after | 76 | 396 | 306 | at once |
| after | 85 | 242 | 161 | 1 s |
| after | 96 | 174 | 85 | 1 s |
| after | 107 | 153 | 73 | 1 s, but the median was unsteady before and after |
| closed-loop peak through the edges | about 50, and 107 | 523, and 389 | | |

With 4,000 connections, the replicas on one core, and 20,000/s with 6 s at 240,000/s:

| | load | goodput | worst second | failures end after the burst |
|---|---|---|---|---|
| before | 50 | 27 | 4 | 1 s |
| before | 88 | 73 | 41 | 1 s |
| the first and third | 50 | 165 | 68 | at once |
| after | 92 | 120 | 87 | at once |
| after | 79 | 104 | 88 | at once |
| closed-loop peak, 64 pipelines | 78 | 187 | | |
| closed-loop peak, 4,000 lone connections | about 50 | 30 | | |

**Still missed.** The aim is 80% of the peak, and that is not shown. Against the higher peak the four runs kept 29 to 75%, and against the lower 39 to 101%; the burst was 2.3 to 3.1 times the peak. The median wait in the burst was 130 to 570 ms, retries and a late generator included, so little was answered within 20 ms. A storm on fewer than eight connections to an edge can still hide in sockets, and so can one sent straight to the replicas. Eight bulk loaders with unbounded pipelines on one edge now count as a storm.

**Wrong guesses.**

- That the loop's long turns made the round trip long. In one profile of a burst, with no refusals yet, the loop was 6% of the edge's time, and the connections 87%.
- That a wider tight limit (five calm round trips) would close the gap. It gave 249 and 316, alternating with the 242 and 396 above, and broke the 20 ms in the fake cluster.
