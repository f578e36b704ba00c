# 7700. A crowd is served in rounds

**The problem.** 300,000 lone requests a second on 40,000 connections [missed 56%](6802-where-the-time-goes-after-the-rebuild.md) on one machine, where the target is 0.1%.
**It is still missed:** about 3% with the default flags, and 1% without claims on cores.

All runs are [experiments/crowd/in-turn](../experiments/crowd/in-turn): `norrland` with a tenth of the keys, five replicas, four edges and four generators on 32 AMD cores, with no warm-up.
**Each row is one run of 4 or 5 s,** so a factor of two in the misses means little. The host withheld at most 1%, unless that is said. The generator was not changed.

## The roofline

| | µs for a request, in the edges | p50, ms | missed | the machine was busy |
|---|---|---|---|---|
| the skeleton, with four edges, whose one thread is then full | 13 | 102 | 99.6% | 39% |
| the skeleton, with eight; the host withheld 2.2% | 18.6 | 4.5 | 3.3% | 58% |
| the store, without claims | 28.8 | 9.5 | 1.1% | 71% |

So one read and one write on loopback take 13 µs of a thread that never sleeps. **The skeleton itself did not meet the target.** Its two rows put a wake-up at roughly 50 µs, with the caches that it finds cold.
Of our 29 µs, about 15 are in the sockets, 4 in sleeping and waking, and 10 in our own code. There was no needless read and no `epoll_ctl` to remove, and [1870](1870-a-crowd-on-one-machine.md) has timed io_uring.
The generators take 7 cores, nine tenths of it in the kernel.

## The first machine: claims

| | p99, ms | missed | cores waited for: replicas, edges, generators |
|---|---|---|---|
| as it was | 49 | 16% | 6.1, 7.8, 7.6 |
| no process claims a core | 20.5 | 1.1% | 4.1, 1.5, 2.9 |
| that, and three threads in a generator, not six | 21.5 | 1.6% | 4.4, 1.4, 1.7 |
| claims, and three such threads | 72 | 12% | |
| claims, within 11, 12 and 9 cores for the three kinds | 221 | 15% | 3.1, 4.1, 5.2 |
| claims, and edges of four threads | 148 | 38% | 3.4, 1.3, 3.6 |
| as it was, on 16,000 connections | 44 | 5.5% | 4.4, 3.7, 4.9 |
| as it was, at 200,000 a second | 14 | 0.22% | 1.4, 0.9, 2.8 |

[The suspicion](6601-what-a-loop-waits-for.md) was right. An edge's extra threads are half idle, so each that claims a core wastes half of one, and the rest of the machine has none to spare.

## The second machine: the designs

It was a little slower. The switches are in [a patch](../experiments/crowd/switches.patch). No process claims a core here.

| | edges' cores | p99, ms | missed | over 20 ms inside the edges |
|---|---|---|---|---|
| as it was | 9.26 | 35 | 8.2% | 4.4% |
| **batches, whose reads are made together** | 8.80 | 98 | 18%, nearly all in two bad seconds | 13% |
| batches, whose [writes are too](../experiments/crowd/held-output.patch); so also below | 9.00 | 31 | 7.4% | 2.9% |
| a loop without clients, in rounds of 0.5 ms | 8.66 | 22 | 1.6% | 0.52% |
| **a loop that keeps a part of the clients, in rounds of 1 ms** | 8.41 | 20 | 0.98% | 0.35% |
| that, and threads that split when 55% busy, not 75% | 9.06 | 19.5 | 0.81% | 0.31% |
| rounds of 1 ms, no look for silent clients, no yields, and four threads in a generator | 8.60 | 21 | 1.3% | 0.33% |
| rounds of 1 ms, with 11 cores for the replicas alone | 9.14 | 22.5 | 1.7% | 0.33% |

And with claims, as by default:

| | edges' cores | p99, ms | missed |
|---|---|---|---|
| as it was | 9.96 | 58 | 10% |
| batches, and **extra threads with a crowd claim nothing** | 9.26 | 31 | 2.8% |
| that, and the loop in rounds | 9.10 | 34 | 3.4% |

Two edges side by side under one generator, on a busy host, at 18,000 a second each, agreed: rounds took 20% off the time for a request, and batches 5 to 10%. Holding the writes back gave under 1% of that, so it went.
Rounds cost a request up to a millisecond, so only a busy loop with over 128 connections makes them, and never a replica's. The timed build made them at any load; **the code as it is now was not timed on a calm machine.** Side by side with the old loop it took 29 and 28 µs, against 39 and 35.

## What limits it now

- **Waiting for a core, on a machine that is 70% busy.** The replicas wait for four to five cores while they run on seven. Two thirds of the late requests were in time inside the edges, and so late in a socket or a generator.
- **The remaining claims cost a factor of three here,** and [gain a hundred](6801-a-core-for-each-thread.md) for pipelines. A core is given back only when the common ones are under 8% idle. Giving it back at about 20% may serve both.
  That run hung as its second cluster started, probably on ports that the first still held, so the rule is unchanged.
- On separate machines the generators and the delivery of packets would not be on these cores. That is about 9 of the 22 that are busy.

## Wrong guesses

- That less processor time is what lowers the misses. Batches saved 5% and did nothing for them. What did was that the loop is no longer woken for every lot of requests and replies.
- That short time slices for replicas, and long ones for edges, would end the replicas' waits. They stayed at 4.5 cores, though the host withheld 5% of that run.
- That the looks for silent clients, and the yields to Go's scheduler, were worth 5%, as the profile says. Without them nothing changed.
