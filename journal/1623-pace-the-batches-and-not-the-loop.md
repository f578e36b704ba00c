# Pace the batches, and not the loop

## The problem

A replica's loop went round every 250 µs, so every vote, extension, sync and reply waited for the end of a rest. We timed the stages in one
replica, for `norrland` at 300,000 a second through four edges, with 2 million keys, on one calm machine of 32 cores. In ms:

| | p50 | p99 |
|---|---|---|
| in the queue | 0.08 | 0.8 |
| one write of the log, with two syncs; five logs share the disk | 0.92 | 2.3 |
| proposed to chosen, by the fast path | 3.0 | 6.7 |
| by the classic path | 3.6 | 8.1 |
| chosen to answered | 0.9 | 5.3 |
| a round of the loop | 0.23 | 1.5 |
| what the client sees | 8.7 | 22 |

So the classic path is not what hurts hot keys: it adds 0.6 ms. A vote waits for the write that is under way and then for its own.
With one sync a write took 0.58 ms, and the two paths 2.6 and 3.2, on a host that was less calm.

## What was tried

Switches were thrown in running processes ([the patch](../experiments/protocol-thread)). Two runs of 2 s each; p99 varied from 16 to 27 ms with no pattern.

| | p50, ms | cores |
|---|---|---|
| a round every 250 µs | 9.0, 8.7 | 14 |
| every 100 µs | 8.7, 8.7 | 14 |
| no rest | 8.1, 7.5 | 14 |
| no rest, and a batch every 250 µs | 8.2, 7.9 | 14 |
| that, and no rest on edges | 7.8, 7.5 | 15 |
| that, and a pack every 500 µs; the rest are each added to this | 7.9, 7.8; on other clusters 8.7, 7.7 | 16 |
| a pack every 250 µs | 9.2, 7.9 | 17 |
| the replicas' loops spin for 300 µs | 8.4, 7.9 | 19 |
| so do the executors, the logs' threads and the edges | 8.7, 7.5 | 22 |
| an extension every 50 µs, not 200 | 8.4, 7.9 | 16 |
| 16 threads, not 8 | 7.9, 7.3 | 16 |
| no garbage collection | 8.4, 7.5 | 16 |
| two threads read and write the links | 9.0, 8.7 | 18 |

Straight to the replicas, threads that read the links took the peak from 1,363 and 1,506 thousand to 1,454 and 1,461. The executor was
nearly full too. On a host that gave us a third of our cores, they took the peak through edges from 366 to 250 thousand.

## What was chosen

- A batch that is not full waits 500 µs after the last, and only while one is unanswered. Nothing that follows from it waits. That keeps
  the number of messages bounded, which no rest at all would not. In two noisy comparisons it beat that too: 7.8 against 9.0, and 11 against 17.
- The links get one thread, but only while they bring 48 MiB a second and the loop is full. A loop that only waits for a core seems full too, so time alone will not do.
- Nothing spins.

Together with the one-pass validator, three runs in turn of 3 to 4 s, with a twentieth of the keys or less. The host withheld cores in the first pair.

| | before | after |
|---|---|---|
| `norrland` at 300,000: p50 | 15.4, 7.3, 6.9 | 8.7, 6.7, 6.5 |
| p99 | 377, 18.4, 14.6 | 26.6, 15.9, 14.6 |
| at 200,000, with two cores for each replica: p50 | 8.2, 6.4, 6.9 | 7.6, 6.0, 6.4 |
| `metered` at 200,000: p99 | 39.9, 27.7, 29.2 | 29.2, 25.6, 25.1 |
| peak of `norrland` through edges, thousands | 665, 743, 781 | 722, 815, 800 |
| straight to the replicas | 1,098, 1,212, 1,303 | 1,153, 1,319, 1,259 |
| peak of `metered` | 385, 424, 412 | 406, 412, 414 |

The median is 5 to 9% better in every calm pair. The peaks are within the noise, so the links' thread has yet to prove itself. The targets are far off.

## Wrong guesses

- That waking threads was most of the wait. Spinning everywhere cost six cores and gained nothing. This kernel's idle cores poll for a while anyway.
- That collections made the tail. There was less than one in two seconds.
