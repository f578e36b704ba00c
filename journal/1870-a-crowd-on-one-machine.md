# 1870. A crowd on one machine

**The problem.** 300,000 lone requests a second on 40,000 connections missed 22%, where 0.1% is allowed, and each cost an edge twice the 15 µs that it may.
**Both targets are still missed:** 0.6 to 1.5% are late, and a request costs 31 to 34 µs.

## The roofline

[floor.c](../experiments/lone-requests/floor/floor.c) reads a request, and writes `+OK` five rounds later. With 50,000 a second on 10,000 connections, on a shared AMD host, in µs for each:

| | |
|---|---|
| epoll, and a generator that each reply wakes | 18 |
| epoll, with the generator in rounds | 15 |
| io_uring, one system call for a round, with the generator in rounds | 13.5 |

The second had rounds of 250 µs and the others of 1 ms, so io_uring gains less than it seems to. We did not put it in the edge.
The cost is not in entering the kernel. A socket has left the cache by each use, and on loopback the sender also does the receiver's work. So `sendto` is 40% of an edge's time, and on this host the target is the floor.

Of an edge's 33 µs, 13 are its own code and about 4 are wake-ups. One overloaded thread for all the clients took 17.5 µs, and over a quarter of all requests failed. So about 20 is within reach of a design whose threads never sleep and share nothing.

## The crowd

Five replicas, four edges and four generators on 32 calm cores; a fiftieth of the keys; single runs of 5 s with no warm-up. The edges took 9 to 10 cores, the replicas 7 and the generators 7.

| | p99, ms | missed, % |
|---|---|---|
| generators in rounds of 0.5 ms, with three threads each | 57 | 13.5 |
| that, and an edge that asks for memory ahead ([1871](1871-asking-for-memory-ahead.md)) | 44 | 11.4 |
| that, and a quarter as many collections in edges and generators | 27; 36 | 2.8; 7.0 |
| that, and **six threads in rounds of 1 ms** | 22; 19 | 1.5; 0.63 |
| the same on 16,000 connections | 22 | 1.4 |

The second figures are of later builds. These were tried and left out, each beside the row that missed 2.8, 7.0 or 0.63%:

| | missed, % | beside |
|---|---|---|
| fuller threads (a share of 88%, not 75) | 3.9 | 2.8 |
| 2 ms for work to gather, not 1 | 4.8 | 2.8 |
| a pack every 1.5 ms; every 2 ms | 1.9; 3.7 | 2.8; 0.63 |
| generators confined to 12 cores, and the store to 20 | 6.9 | 7.0 |
| generators at a higher priority | 2.1 | 7.0 |
| no short time slices for edges | 1.1 | 0.63 |
| five threads a process, and fuller ones | 4.5 | 0.63 |

**What limits it now** is waiting for a core. With 24 of 32 cores busy, `schedstat` shows 14 threads that wait for one, on average, and the replicas' wait as long as they run.
In the best run an edge itself counted 0.12% over 20 ms. The rest is the way out of the edge, and the generator. The next run should have the generators on another machine.

Rounds do not flatter the store: a wait still counts from when the request was due until its reply is read, and each thread's rounds have their own phase. They do spare the edge a wake-up that it would not pay across a network.

## Pipelines at 300,000 a second

There a write brings only two or three commands, and the edges take four cores, over half of them in the kernel. Two runs of 3 s each:

| | edges' cores | p99, ms | missed, % |
|---|---|---|---|
| clients leave the loop when 1 ms of work waits | 4.2; 4.0 | 12.8; 12.0 | 0.15; 0.05 |
| **at 4 ms, as for any other thread** | 4.1; 4.1 | 11.3; 10.0 | 0.008; 0 |
| that, and fuller threads | 3.6; 3.6 | 11.5; 11.8 | 0.05; 0.04 |

We took the fewer misses over the half core.

## Wrong guesses

- That rounds would make the generator cheap. It takes 22 µs a request with them, as it did when it was overloaded without them. On a lighter load it fell from 29 to 22.
- That three threads at 60% were enough for a generator. Replies then lay unread for up to 20 to 60 ms at p99, which was most of the misses.
- That huge pages for Go's heap would help. Two edges side by side took the same time, to 1%.
