# 6601. What a loop waits for

**The problem.** A busy loop rested after each round, for 250 µs or more on an edge, and heard nothing meanwhile. So a reply waited for a rest as a request did. And 300,000 lone requests a second on 16,000 connections were 5 to 6% late, where 0.1% is the aim.

## The roofline of a lone request

It needs one `recvmsg` and one `sendto`. The calls that find the socket, and that sleep, are shared by a round. An edge on one core of a busy host, with 20,000 a second on 10,000 connections, took 40 µs for each:

| | share |
|---|---|
| `sendto`, of which 18 points deliver the packet to the client, as only loopback does | 36% |
| `recvmsg` | 7% |
| `ppoll`, `epoll_pwait` and going to sleep | 8% |
| writing to the links | 3 to 5% |
| asking each socket once a second whether its machine is there | 3% |
| dating reads, on connections that have sent an id: two more calls | 0 to 5% |
| our own code, in which no function has over 2%, and switching coroutines has 0.2% | 33% |

So the floor is 43% of what it takes, and an edge is at 2.3 times that. At 300,000 a second the edges take 10 cores, or 33 µs each. The replicas take 6.5, and the generators, which pay the same kernel, an estimated 7. **The machine is three quarters full.**

## Pipelines

**A rest now holds up only the clients' input.** Links and wake-ups are always heard, and a round asks about all its sets in one call and not two.
`norrland` at 300,000 a second through four edges, on 32 cores, in turn. The host withheld 0.3 to 7%.

| | p50, ms | p99 | edges' cores |
|---|---|---|---|
| the old rest | 5.8; 4.35; 4.35 | 13.6; 8.7; 8.2 | 2.8; 2.8; 2.9 |
| the new | 5.0; 4.2; 4.0 | 9.7; 7.7; 6.7 | 3.3; 3.4; 3.5 |

We took the extra half of a core for reads. The old rest had followed the pace of the packs, and the new one was a fixed 250 µs.
**So an edge now reads its clients just before a pack can leave.** What it read sooner only waited in its queue. With a pack each millisecond, 50,000 commands of `metered` a second on 16 connections, and one replica:

| | edge, µs a command | p50, ms |
|---|---|---|
| a look every 250 µs | 14.3; 14.2 | 2.1; 2.4 |
| one before each pack | 11.0; 10.6 | 2.1; 1.9 |

The order matters. If the pack leaves first and the clients are read just after, every command waits a whole pace more, and it stays so. A rest that ends therefore looks once more before the backend's turn.

## Lone requests

The share that was late, with `norrland` at 300,000 a second from four generators, in runs of 8 s with no warm-up. Threads could [claim cores](6801-a-core-for-each-thread.md).

| extra threads | 40,000 connections | 16,000 |
|---|---|---|
| rest for 1 ms, and hear nothing | 33%; 60%; 22% | |
| look every 250 µs, and are woken for replies | 84%; 84%; 50% | 88%; 76%; 57% |
| look every 1 ms, and are woken for replies | 59%; 86%; 29% | |
| as the second, and split when half busy, not three quarters | 86%; 54%; 59% | |
| as the second, after 2 s of warm-up | 52%; 78%; 40% | |
| the host withheld, of the three rounds | 1 to 14%; 2 to 14%; 0.2 to 3% | |

So the millisecond came back for threads with many connections. The generators left replies unread for 60 to 390 ms at p99, where we looked: much of the lateness is theirs.

**The aim is missed by far, and these figures are worse than the 5 to 6% that we began with.** The old release was not run beside them, and the restored rest has not been timed again.
One suspect is the claiming of cores: twenty extra threads that are each under half busy may take a core each, and leave the generators too few. The next runs should go without claims, with fewer extra threads, and with the generators on cores of their own.

## Tried, or weighed, and left

- **Huge pages for the heap.** With 48 MiB collapsed from outside, our code's share was 33 and 30%, against 32 and 32.
- **Shorter sleeps when idle.** An idle edge is switched in 1,900 times a second, mostly for Go's monitor, and takes 8% of a core of this virtual machine, as it did before. Sleeping 9 ms at most left 1,100 switches, and the same time.
- **`io_uring`.** Entering and leaving the kernel is under 3%, and the work inside would stay.
- **Not dating a read that is prompt.** It would save up to 5%. But the count of packets then drifts, and a lone try over TLS that lay through a pause would lose its exact date.

## Wrong guesses

- That the gathering cost a millisecond and bought nothing, since [1661](1661-threads-that-own-their-connections.md) found that it saved no processor time. It saves little. What it seems to save is wake-ups by other threads, on a machine with no core to spare for them.
- That coroutines, dates and hand-offs were much of the cost. Together they are under a tenth.
