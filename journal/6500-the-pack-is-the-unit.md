# 6500. An edge keeps a record for each pack

**Problem.** An edge's turn cost 2.35 µs a command on `metered`, and a command was copied six times on its way to the socket. Each had a record, with its body, its timers, its copies and its predecessors, though nearly all are answered at the first try. `session.Client` had 136 methods.

**Roofline.** A command must be read once for its keys, given a number, and copied into a buffer. Its reply must be found and copied. With everything in the cache we reckon that at 100 ns, and 50 more to look for predecessors. We aimed at 300.

| option | verdict |
|---|---|
| Retries by packs too: a copy is the same bytes, less what is answered | Not built. Refusals, withdrawals and new numbers are for one command, so each rule would be needed twice. A copy also needs a fresh acknowledgement, and must not name what the replicas may have forgotten. |
| One ring of all commands in flight, whose positions are the tags | Not built. One stuck command would hold five seconds of traffic, and a repeated refusal could close a later copy. |
| A shorter header in format 10 | Not built. It would be a second path, and the header is not the cost. |
| **A pack has a flat entry for each command. A command gets a record only when it strays** | Chosen. |

A command is encoded once, into the pack, whose bytes are its only copy. Credit, timers, suspicion and the decision to hedge go by packs, and a user's accounts by runs. A command that is refused, late or lost becomes a stray, to which the old rules apply unchanged. So nearly all the old tests passed as they were.

The client is now twelve parts, of 20 methods at most. `Client` has 37, which mostly hand calls on.

## What it gained

`session.BenchmarkBusyEdge`, in ns a command, on a very busy machine, three runs in turn. It includes the queue, which was rebuilt at the same time. The first figure of "before", and "packs alone", are single runs from before that, when the machine was less busy. The old benchmark kept commands in flight for 10 ms, and the new one for 5.

| | before | packs alone | today |
|---|---|---|---|
| no order | 698; 750 to 950 | 278 | 260 to 330 |
| in order, runs of 128 | 1,231; 1,280 to 1,450 | 467 | 490 to 620 |
| in order, runs of 4 | | 699 | 840 to 1,020 |
| lone, 40,000 connections | | 1,254 | 1,020 to 1,340 |

Sixteen bits of signs in each bucket of a line took the ordered case from 485 to 415 by themselves.

By profiles of one real edge at its peak, the whole turn went from 2.35 to 0.68 µs a command.

On a calm 32-core machine, with `metered` at a twentieth of the keys, four edges and the same five replicas, three runs in turn ([experiments/packs](../experiments/packs)). **The new edge also has the new RESP pipeline and loop,** and the host disturbed the old one's first run.

| | old edge | new edge |
|---|---|---|
| at the peak: µs a command in user space | 5.4; 4.1; 4.7 | 3.2; 2.9; 3.0 |
| at the peak: in the kernel | 2.0; 1.5; 1.7 | 1.8; 1.7; 1.8 |
| peak, thousands a second | 488; 557; 547 | 530; 591; 564 |
| at 300,000 a second: p50, ms | 22; 9.5; 8.1 | 5.4; 4.5; 5.2 |
| p99 | 1,114; 27; 20 | 14; 9; 14 |
| µs a command, user and kernel | 15.4; 12.2; 11.6 | 13.9; 13.1; 14.1 |
| 300,000 lone requests on 40,000 connections: the same | 47; 41; 45 | 43; 40; 44 |

**So the aim of 300 ns is met only without order,** and under a steady load an edge costs no less than before.

## Wrong guesses

- That a saving at the peak would show at a steady rate. There a run has two commands, a pack 17, and the thread sleeps between them. In a profile of that, the packer has an eighth of the time, and system calls over two fifths.
- That lone requests were slow for their bookkeeping. In a crowd the turn was 7.5% of the edge's time, and is 6.3%. The kernel is two thirds.
- That a source could send 32 commands in its turn. The others then aged until they were refused, and a surge's longest wait went from 104 to 122 ms. It is 16.

## What lost

At 300,000 a second, as above.

| | p50, ms | p99 | commands a pack | edge; replicas, µs a command |
|---|---|---|---|---|
| **connections spread over five replicas** | 5.4; 4.5; 5.2 | 13.8; 9.0; 13.6 | 18 | 13.7; 37.0 |
| all on one replica, until 512 commands are in flight | 5.1; 4.7; 4.6 | 10.5; 13.1; 12.0 | 77 | 12.0; 33.6 |
| that, with eight packs in a round trip and not three | 5.5; 4.7; 4.9 | 27.1; 22.5; 15.1 | 36 | 13.1; 35.7 |

One replica saves a tenth of all CPU, and no time. But an edge then learns nothing of the other replicas, and cannot tell one that is slow from a stall of all. It would hedge everything at each stall. Two replicas would keep that knowledge, and are the next thing to try if cores are short.

## What stands in the way now

Cache misses: a line's buckets and rings, a pack's buffer, and for a lone request its source, three times. The inbox still copies a submission once, since sets of connections may be on other threads, and the outbox copies a pack once.

The Go client no longer needs package `poll`. It still needs `edge`, which is only the router, its links and their dialling. To do without would be to write those twice.
