# The generator must not be what we measure

**Problem.** An open loop times each request from when it was due, so whatever the generator is late by is charged to the store. We expect waits of a millisecond or two, and the same program has to offer several million commands a second.

**Options,** pacing random arrivals in an otherwise idle process (`go run ./experiments/pacing`, two runs, on a busy 32-core machine):

| late by, ms | at 300/s: p50, p99 | at 30,000/s: p50, p99 |
|---|---|---|
| `time.Sleep`, as a goroutine for each connection would use | 0.57–0.59, 1.11–1.12 | 0.51, 1.09 |
| **`ppoll`**, in an event loop for each thread | 0.10–0.11, 0.17–0.20 | 0.06, 0.15 |

**Choice.** Event loops over raw sockets, with epoll or kqueue. They need no locks, and one thread both paces and reads, which suits a generator with one core. The price was that `bench` had no TLS. It has since: the handshake blocks, off the loop, and the loop then takes over the socket from beneath `crypto/tls`. Only the pacing was built both ways, not the whole generator.

**Measured** against `bench echo` on loopback, in single runs of 3 s on the same busy machine:

| | result |
|---|---|
| closed loop, 2 threads, 16 connections of depth 256 | 9.9 million commands/s (answers not checked) |
| open loop, 2,000/s on 100 connections | late by p50 0.08 ms, p99 0.18 ms |
| open loop, 60,000/s on 15,000 connections | late by p50 0.03 ms, p99 0.49 ms, worst 5.8 ms; the whole round trip p50 0.3 ms, p99 12 ms |

We did not find out how much of that 12 ms was the echo server and how much the other work on the machine.

**Small files.** A thousand generators' results have to be collected. Each keeps a histogram for every 0.1 s, and a bit for every millisecond in which it heard an answer. Above 100 generators these are thinned, always to the store's disadvantage. A made-up five-minute run at 300 requests a second then takes 47 KB.

**A mistake.** `--timeout` at first applied to loading the keys as well. With 10 ms, meant to provoke lost replies in the traffic, it lost a million of the load's instead. Loading now has a timeout of its own.
