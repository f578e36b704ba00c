# Where lone requests waited

**Problem.** With thousands of connections that each send one request at a time, p99 was sometimes 40 to 70 ms, and nobody knew why ([entry 07](07-wake-ups.md)). All figures here are from eight cores of a shared 32-core virtual machine, whose other cores were at a load of about 100. Data was in memory.

**Tracing.** Go's own trace showed nothing: goroutines that were ready ran promptly. So the wait came before they were ready. `experiments/socket-waits` times, in the kernel, how long data lies in each socket before it is read. It found two causes. Median/p99 in ms, over half a second of each run:

| unread in the socket of | four edges, all processes sharing the cores | one edge on two cores | the same, after |
|---|---|---|---|
| edge, from a gateway | 0.8/7.6 | **53/72** | 0.2/3.0 |
| replica, from an edge | 0.1/2.5 | 0.1/0.5 | 0.1/0.5 |
| replica, from a peer | 0.0/1.3 | 0.1/0.6 | 0.1/0.5 |
| edge, from a replica | 0.3/7.4 | **44/66** | 0.1/1.8 |
| generator, from an edge | **7.8/54** | 0.8/10 | 0.1/10 |

1. **The generator.** It sends before it reads. Short of processor time it stayed punctual, by the only figure that it reported, and left replies unread for 50 ms. Now it reports that too, and takes twice the threads.
2. **One line for all sockets.** Go takes 128 ready sockets at a look, oldest first, and looks only when a thread has nothing to do. When an edge fell behind, the replicas' answers stood in that line with thousands of gateways, so a request queued in it twice. It fell behind easily: over half of its time went to putting threads to sleep and waking them.

We could not repeat the original run, which had 32 idle cores. At 20,000 requests a second, four and eight threads did alike (p99 of 3.7 to 4.7 ms). At 60,000, with too few cores for all, four gave 21 and 68 ms and eight gave 10; the first column is such a run with four. That points to the generator, but does not prove which of the two it was.

**Choice.** A connection that sends little at a time is *parked*: its socket is taken from Go, and its goroutine ends. One *desk* reads for all of them from an epoll of its own, in rounds 250 µs apart. Go's poller is left with the five links to the replicas, and the desk. A *crew* of as few goroutines as keep up writes the replies. Anything that could wait (a scan, a full pipeline or socket, a close) gives the connection its goroutine back, so there is still only one way to wait.

One edge, 15,000 connections, three alternating runs of 8 s. CPU is percent of a core.

| | p99 before, ms | after | miss share before | after | CPU before | after |
|---|---|---|---|---|---|---|
| 2 cores, 60,000/s | 15, 82, 516* | 4.7, 7.9, 5.2 | 0.05%, 9.8%, 95%* | 0.17%, 0.08%, 0 | 126, 139, 140 | 121, 114, 119 |
| 1 core, 30,000/s | 5.1, 12.5*, 6.7 | 4.4, 9.0*, 5.8 | 0, 0.009%, 0 | 0, 0, 0 | 82, 81, 79 | 78, 67, 77 |
| 4 cores, 20,000/s | 4.1, 6.1, 6.9* | 4.6, 4.5, 6.8* | 0, 0, 0 | 0, 0, 0 | 120, 136, 88 | 96, 98, 68 |

\* Other work was running on the same cores.

Resident memory went from 141 to 88 MiB. On 64 connections with 150,000 commands a second, CPU went from 190 and 196 to 156 and 154, and p99 from 8.4 and 17 ms to 10 and 12. TLS connections, and all on macOS, are not parked.

**The loser: desks that write too** (`experiments/lone-requests/desk-writes.patch`). Writing is the larger part, so that needs a desk for every two threads, and each finds less in a round. At 20,000 a second it used 112% of a core where the crew used 79%; at 60,000, 110% and 115% (one run each). Rounds 500 µs apart saved another tenth, but would slow a single fast client.

**Wrong guesses.**

- The collector. A forced collection took 67 to 92 ms with 15,000 goroutines, and no request waited over 15 ms meanwhile.
- The replica's raw `nanosleep`. Replicas read their sockets within 5 ms or so at p99 in every traced run, and mostly within 2.
- That we would save two thirds of the CPU. It is 2 to 28%. A loopback write includes the delivery, and a paced loop still sleeps and wakes thousands of times a second.
