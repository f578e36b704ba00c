# The CPU that a command and a captured key take

**Problem.** At peak the five replicas together spent 6 to 7 µs on a command, against a goal of 4. In a profile, applying commands took a quarter of a replica's time, checking batches a tenth, and a capture up to a quarter of the loop that every command waits for.

**Measuring.** The machine was a 32-core VM at a load of 50 to 80, without performance counters. One binary's peak ranged from 460,000 to 1,235,000 commands a second, so runs taken in turn say little. What worked was pinning the variants to one core, giving them 50 ms each in turn, and comparing medians: three cores then agreed within 4%.

## Commands
Two million counters, half the traffic on 5,000 of them; adds, debits, reads and takes, in batches of 256. Nanoseconds a command, the range over three cores:

| | before | after | after, with a profile for the compiler |
|---|---|---|---|
| check, and find the keys (numbered) | 91 | 56–57 | 52 |
| apply | 163–169 | 144–149 | 139–145 |
| apply, numbered | 259–270 | 239–249 | 225–237 |

- One pass now checks a single op and yields its key and mode. No check was dropped.
- A function that returned a 40-byte reader took 2% of a replica by itself, on its `return`. We take it that the copy waited for the narrow stores just before it. It is now small enough to be inlined.
- Adds and debits on a plain counter work on the table's bytes.
- A session's page is found by counting back from the last. Our first version fell back on searching all pages when there was a gap, and under real traffic that still took 3% of a replica. Now it searches only the pages that follow.
- Reading a pack's tickets, and a batch's cells in the window, before using any lets the cache misses overlap. Handling replies went from 12.4% to 9.9% of a replica's profile. The window went from 7.4% to 6.5%, which is within the noise.
- The compiler's profile is worth 3 to 9%. A first build with it takes two minutes of CPU, so only `make build` uses it.

**The goal is not met.** The whole system at peak, 2 million keys, four runs of each in turn, in µs a command over five replicas:

| | runs | median |
|---|---|---|
| before | 5.2, 8.5, 7.1, 6.7 | 6.9 |
| after, but for the tickets | 4.9, 5.3, 6.5, 5.3 | 5.3 |
| the same, with the compiler's profile | 4.8, 4.3, 6.6, 5.2 | 5.0 |
| after, without that profile | 4.9, 4.6, 6.0, 6.9 | 5.5 |

The paired figures above explain about 0.3 µs of the difference, and the capture some more. Do not take the rest for a gain before it is seen on a quiet machine. What remains is spread thinly: system calls 15%, RESP 22%, applying 22%, of which a third is waiting for memory.

**Did not pay: a rolling pipeline in Apply** (`experiments/staged-apply`). Apply decodes 32 commands, prefetches for all, and runs them. Since the prefetching is pure waiting, we expected to hide it by moving each command through stages while others ran. In one process, with the variants drawn at random: 141 against 139 ns on 2 million keys, and 211 against 251 on 20 million. Two other spacings were no better.

## Captured keys
Nanoseconds a key on the loop, four captures each, the variants running at the same time:

| | 10 million keys | 20 million |
|---|---|---|
| before | 94–117 | |
| no branch for each slot, and a short cut for plain counters | 85–102 | 85–112 |
| the same, prefetching to the second cache, or 32 records ahead too | 77–108 | |
| the same, on a table just loaded, whose records lie in order | 33–45 | |
| 16 zones | | 52–66 |
| **64 zones** | | 45–64 |
| 256 zones | | 37–49 |

Prefetching harder did nothing, and records in order halved the cost. So neighbouring chunks now share slabs of their own (`internal/table/zone.go`). Each zone can hold 2 MiB of started pages, which count against the memory bound, so zones get at most a thirty-second of it: 32 zones at the default 4 GiB, and 64 at most.

## The pauses of a growing table
Entry 10 left them untraced. A profile showed the goroutine that touches new memory being preempted: while it sits in a page fault, the collector cannot stop it, and everything else has already stopped. It now asks the kernel to do the touching. Eight million inserts with a collection every 20 ms, three runs:

| | stops of the world that took over 1 ms to begin | longest | groups of 256 inserts over 1 ms |
|---|---|---|---|
| before | 41, 45, 22 of about 220 | 7.3 ms | 56, 105, 60 |
| after | 0, 4, 5 of about 240 | 4.2 ms | 5, 27, 79 |

This is wall time on a busy machine, and single groups still took up to 10 ms. It was one cause; we have not shown that it was the only one.

## Left as it was
- **Loading** still takes a lock, at 170 ns a key. Only a quarter of that is decoding and hashing, which could move outside, and the goroutine that touches new memory is busy for as long as the load lasts. Both would have to be spread over cores to gain much.
- **A counter with an expiry** can still take 54 bytes beyond its key, just after its part of the index has split. Entry 41 mends that.
