# Wake-ups, not commands, were the cost

**Problem.** At 300,000 commands/s the first version's five replicas used 20 cores, though at 1,370,000/s they used 11. A profile showed 37% of a replica's time in Go's scheduler, and `perf` 40% in the kernel's context switches. Each turn of a loop sent frames that woke four other loops, and with 32 threads allowed, each goroutine that became ready woke a sleeping thread.

**Options.** One idle 32-core virtual machine, 2 million keys, 300,000 commands/s on 64 connections, one run of 8 s each. CPU is seconds over all five replicas, and over the four edges.

| straight to the replicas | p50 ms | p99 ms | CPU |
|---|---|---|---|
| as it was | 4.7 | 13.3 | 147 |
| a turn every 250 µs at most | 3.9 | 7.4 | 159 |
| a turn every 500 µs at most | 4.5 | 8.5 | 153 |
| 2 threads | 4.1 | 11.8 | 64 |
| 4 threads | 2.8 | 8.5 | 102 |
| 4 threads; batches and extensions 1 ms apart | 3.1 | 7.0 | 91 |
| **4 threads; a turn every 250 µs** | 3.1 | 5.5 | 96 |
| that, with the loop writing to the sockets itself | 3.3 | 6.7 | 94 |
| that, on 3 threads, with batches and extensions 0.9 ms apart | 3.6 | 6.8 | 77 |

| through edges, replicas as chosen | p50 ms | p99 ms | CPU of edges |
|---|---|---|---|
| edges on 32 threads | 4.7 | 9.2 | 100 |
| **4 threads** (three later runs) | 4.2–4.6 | 9.7 | 57 |
| 2 threads | 4.0 | 8.1 | 45 |
| 3 threads; a turn every 250 µs | 4.5 | 9.7 | 44 |

**Choice.** Four threads by default (`--threads`), and a replica's loop rests so that it turns at most every 250 µs on average. A burst of 16 turns is free, so a lone request never waits. Two threads were better for these edges, but these had 16 pipelined connections each; one with thousands of lone ones, or gRPC, needs more.

**Wrong guesses.** We expected pacing the loop to save processor time. By itself it saved none, and it was the thread limit that did; pacing paid in the tail. We expected that writing from the loop would pay, since it saves a wake-up for each frame; it did not (`experiments/direct-write`). And once we took a run with a p99 of 48 ms for a regression, until alternating it with its predecessor on one machine gave 11.0 against 9.7: the host had been busy.

**The worst wrong guess was the choice itself.** All those runs used 64 pipelined connections. With 8,000 connections of lone requests, which is how gateways really arrive, four threads gave a p99 of 41 and 70 ms and missed 4 to 5%; eight gave 4.6 and 5.8 ms and missed next to nothing. We did not trace why. Go looks at the network only when a thread is idle, or every 10 ms, which would fit. The default is now eight. We had tuned on the traffic that was cheap to generate. ([Entry 38](38-where-lone-requests-waited.md) traced it later.)

**Not built: a second thread for applying.** At the peak, applying is over half of the loop. But proposing asks the state machine for room, and barriers and captures need it too, so without locks only the votes could overlap with it. We estimated a fifth more at the peak, and more wake-ups at every other rate. That is an estimate, not a measurement. Several apply loops over parts of the table is the way to a much higher peak.

**Failover.** A killed coordinator was noticed after 100 ms of silence. Its closed connections now count as that silence; in one run the next coordinator took over 2 ms after the kill. A frozen one still takes the 100 ms.
