# One thread for the request path

**Problem.** [The skeleton](../experiments/skeleton) sends the store's messages and makes its syncs, and does nothing else. At 300,000 commands a second it took 5.8 cores, and the store 15. A debit passed through 14 goroutines, each of which had to be woken, and three pacers and a private poller existed to soften that. [Entry 49](49-busy-neighbours.md) had argued from stand-ins that a loop which serves its own sockets would not pay. For processor time that was wrong. For short processors it was right.

## The design

`poll.Loop` is one thread that reads the sockets, gives the replica or the courier a turn, writes, and sleeps in one place. A debit now meets the edge's loop, the proposer's loop and its log's thread, and the same two on a peer: 5 goroutines. The only hand-offs are to the disk and back.

| how to serve a connection on a loop | |
|---|---|
| State machines, as in the skeleton | Three protocols to rewrite, and `crypto/tls` cannot be driven so. Not built. |
| Park the quiet connections, as before | Every path twice, and never with TLS. Deleted. |
| **Coroutines** (`iter.Pull`) | The code still calls Read, and TLS works. An idle connection keeps a stack. |

When more than 16 KiB is ready, other threads read and write it, so that the loop is left for what only it can do.

## Result

Commit 6119797, on a 32-core AMD virtual machine that ran nothing else. norrland with 20 million keys, 300,000 a second, 12 s each, in turn:

```sh
LENGTH=12 experiments/skeleton/in-turn pipelined skeleton OLD bin/tallyhouse
```

| | p50, ms | p99 | over 20 ms | cores |
|---|---|---|---|---|
| skeleton | 2.5, 2.4, 2.5 | 4.9, 4.0, 13.6 | 0, 0, 0.73% | 5.8, 5.7, 5.7 |
| e883ede | 5.0, 4.2, 5.0 | 13.1, 15.1, 14.6 | 0.22, 0.26, 0.39% | 15.0, 15.8, 15.0 |
| **now** | 5.1, 4.4, 4.4 | 12.8, 9.0, 9.0 | 0.02, 0, 0% | 7.3, 7.4, 7.2 |

Nothing failed or was wrong, there was no election, and the generator's p99 of lateness was at most 1.4 ms. The new checkpoints and admission are in these figures too.

- **Processor time is 1.25 to 1.28 times the skeleton's**, where the aim was 1.5.
- **p99 is 2.2 and 2.6 times the skeleton's**, where the aim was 1.5. The third pair says nothing, since the skeleton was disturbed.
- **The peak fell**, to 0.77 to 0.78 of e883ede's, where the aim was 1.5. By a profile on a busy machine, a command costs the loop 750 ns against 550. Applying is a third dearer, since it lists changes and uses a keyed hash, and the loop now writes small frames itself. The loop is also idle for a quarter of the time, which we did not explain.
- **Nine processes on four cores are no better, and in most runs worse.** See below.

The same commit on another such machine, with 2 million keys, three times for 6 s:

| | p99, ms | over 20 ms | cores |
|---|---|---|---|
| pipelined | 12.8, 13.6, 10.5 | 0.03, 0.01, 0.02% | 7.9, 7.4, 7.4 |
| with TLS and users everywhere | 10.0, 12.3, 14.1 | 0.01, 0.03, 0.09% | 7.5, 7.9, 8.0 |
| 150,000 lone requests a second: skeleton | 42, 47, 54 | 6.2, 7.5, 8.7% | 6.1, 6.2, 6.4 |
| e883ede | 139, 98, 131 | 18, 24, 17% | 15.1, 13.6, 15.2 |
| now | 58, 61, 62 | 9.9, 14.6, 10.3% | 8.9, 9.2, 9.1 |

TLS costs at most 8%. Lone requests take 1.43 to 1.48 times the skeleton's processor time. Their waits say little, since the skeleton missed so much too, and we did not find why. The peaks were 1,204, 1,482 and 1,464 thousand a second, against 1,573, 1,892 and 1,885.

## What lost

Each figure is **one run** of 5 to 7 s with 2 million keys. Rows between two rules share a machine and a commit. Differences under about 15% mean nothing. The code is in [experiments/request-path](../experiments/request-path).

| | 300,000/s: p50, p99, cores | four cores: p50, p99 | peak, thousands/s |
|---|---|---|---|
| skeleton | 2.6, 5.9, 6.0 | 3.1, 5.1 | |
| e883ede | 4.9, 16.9, 15.5 | 30, 92 | 1,988 |
| a round every 150 µs | 5.0, 12.5, 8.3 | 94, 319 | 1,612 |
| that, and the log's thread woken by an eventfd | 4.1, 11.0, 7.8 | 156, 1,212 | 1,663 |
| that, and 250 µs | 3.7, 8.5, 7.2 | | |
| **syncing on the loop** | 10.2, 20.5, 5.7 | 279, 885 | |
| — | | | |
| e883ede | | 29, 109 | 1,914 |
| a pace of a twelfth of the answers' time | 4.9, 12.3, 8.3 | 49, 213 | 1,487 |
| that, and a quarter on edges | 4.4, 9.2, 7.1 | 51, 242 | |
| — | | | |
| e883ede | | | 1,808 |
| the loop does 64 KiB itself, and waits for busy links | 5.0, 10.0, 7.4 | 46, 147 | 1,108 |
| that, without waiting | | | 1,263 |
| that, with the eventfd | 4.9, 10.2, 7.5 | | |
| — | | at 240,000/s: | |
| e883ede | | 28, 74, and 22% failed | 1,766 |
| 16 KiB, and a scout reads during long turns | 5.4, 11.0, 7.6 | 34, 92 | 1,296; 1,407 |
| no scout | 5.0, 10.2, 7.5 | 37, 92 | 1,414 |
| a fixed 250 µs everywhere | 4.6, 9.5, 7.9 | | |

**Chosen:** a round every 250 µs, syncing beside the loop, and 16 KiB. An edge stretches its pace to two rounds for each pack, because a slower pace saved edges about a sixth of their time in each comparison. That exact pace was measured only in the result above.

## Wrong guesses

- **That Go's scheduler made the sync late.** The eventfd seemed to gain a fifth, but the first run on a machine was slow whatever it ran. Later it gained nothing.
- **That the peak fell because sockets are noticed only between turns.** Both cures, the scout and the wait for links, made it no higher.
- **That batches would size themselves when cores are short.** Replicas and edges took 3.6 to 3.8 of the four cores in every variant. The skeleton takes 3.5, so there is little left for any real work, and ours is mostly waiting for memory, which no batch shortens.

## Not done

The courier still has its own pace for packs, and the coordinator for extensions. The simulator has no loop, and spaces a replica's batches by `BatchPace`. Nothing here has run on separate machines.
