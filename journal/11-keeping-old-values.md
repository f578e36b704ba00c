# Old values are kept by entry

**Problem.** A snapshot must hold the state at one barrier, and is written over many seconds while commands go on. What changes before it is saved must be kept somewhere, inside the memory bound.

**Options.** All three are in `experiments/capture`, on the real table: 20 million counters, 300,000 updates a second with the public workload's skew, a capture paced over 10 s. Work is timed on the thread's CPU clock and fed to a queue, because the machine was busy. Waits are for a batch of 300 updates. There is no disk, network or protocol here. Three runs:

| | p99 wait | longest wait | peak memory kept | CPU in the 10 s | bytes saved |
|---|---|---|---|---|---|
| no capture | 57–96 µs | 0.2 ms | 0 | 0.3–0.5 s | |
| **by entry** | 136–164 µs | 0.3–3.2 ms | **22 MB** | 1.7–2.1 s | 840 MB |
| by 4 KiB page, as after a fork | 283–300 µs | 2.3–5.9 ms | 620 MB | 0.9–1.1 s | 1,228 MB |
| stop the world (the control) | 805–1,018 ms | 0.9–1.1 s | 0 | 1.2–1.5 s | 840 MB |

With 100 million counters over 50 s, one run: by entry had a p99 of 272 µs (168 µs without a capture), a longest wait of 0.8 ms, and kept 99 MB. By page had 305 µs and 47 ms, and kept 3,117 MB. The control stopped for 12 s.

**Choice.** By entry. Popular keys are scattered, so within a second nearly every page has been written, and keeping by page needs half as much memory again as the table. Its image also depends on insertion order, so replicas could neither compare it nor fetch its parts from several peers. The control breaks the promise of 2x by four orders of magnitude, as it must.

**The price.** By entry takes about twice the CPU, because going in hash order misses the cache on every record: 110 to 200 ns a key with the real encoding. At this level alone its p99 is 1.7 to 2.8 times the baseline. That is 0.1 ms, to be set against the milliseconds that a sync and a round trip take; whether the promise holds is for the whole system's benchmark to say.

**Wrong guess.** Our first by-page program showed a p99 of 24 to 685 ms, and it was tempting to stop there. It was allocating its copies from fresh memory, and paying for the page faults. The figures above give it a pool that was touched in advance.

**A simplification.** An old value is kept already encoded, at the end of its chunk's list, and its record is stamped with the capture's epoch. Nothing ever looks an old value up, and giving up a capture costs nothing.
