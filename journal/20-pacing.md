# One pack at a time, paced by a token bucket

**Problem.** Packets are a replica's first limit (entry 03), but waiting to fill one adds latency, and an idle Go process wakes from a timer up to a millisecond late.

**Design.** A pack goes whole to one replica, and the replicas take turns. Four packs may leave back to back, and then one for each `--pace`, so a quiet client never waits. On a busy edge the next command or reply sends a pack that is due, and the timer is only a backstop. Dealing each pack out to all five replicas was not built: it is five times the packets by arithmetic.

**Measured** with `experiments/failover`: 30,000 commands/s for 8 s on 400 connections. The variants ran side by side, twice, on a shared 32-core machine at a load of 39 and 44.

| pace | packs | p50, ms | p99, ms | CPU seconds of five replicas |
|---|---|---|---|---|
| none (1 µs) | 211,357; 211,809 | 7.7; 7.3 | 55; 36 | 31.7; 30.5 |
| **250 µs** | 25,909; 28,254 | 6.8; 4.7 | 60; 38 | 30.2; 31.3 |
| 1 ms | 7,994; 8,407 | 9.0; 6.0 | 72; 54 | 22.9; 25.0 |

**Choice.** 250 µs: an eighth of the packets, and the lowest median. 1 ms saved a fifth of the replicas' CPU, and had the worst p99 both times; it is a flag, for sites with many edges or a slow network.

**Wrong guess.** We expected 250 µs to save the replicas CPU. On loopback it saved none. We did not find out why.

**The loop.** One goroutine owns the courier, and takes an inbox whole. The courier costs 160 ns a command in packs of 64, with no allocation. With 15,000 ports that each keep one command in flight, `BenchmarkManyPorts` took 1.6 to 2.2 µs a command on six shared cores, servers and state machine included. A quarter of that CPU was in submitting, mostly at the inbox's lock; sharding it is the next thing to try.
