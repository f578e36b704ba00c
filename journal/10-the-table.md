# A table that never pauses

**Problem.** Twenty million keys, later a hundred, at no more than the key's length plus 48 bytes, with no pause that grows with them. Go's map is out: the collector would scan it, and it cannot be saved while it changes.

**Options.** Only the last was built; the other two fell to arithmetic.

| | why not |
|---|---|
| records inside hashed 4 KiB pages | Pages are half to wholly full, so the waste grows with the key: up to 500 bytes on a key of 512. |
| a log of records for each chunk, compacted | Needs room for garbage, a compactor to pace, and a started page for each of 4,096 chunks. |
| **slabs without holes, under an extendible index** | A deletion moves the slab's last record into the gap, so it costs a second lookup. |

**Measured** with `go run ./experiments/capture`: 24-byte keys, inserted 32 at a time at up to 1.5 million a second, timed on the thread's CPU clock. The machine is a 32-core VM that other work kept at a load of 20 to 70 throughout, so all times here are noisy and on the slow side.

| keys | bytes beyond the key | p50 | p99.99 | longest | groups over 1 ms |
|---|---|---|---|---|---|
| 20 million | 37.4 | 7 µs | 96 and 102 µs | 8.2 and 2.8 ms | 1 of 625,000 (counted in the second run) |
| 100 million | 35.0 | 11 µs | 128 µs | 15.6 ms | 40 of 3.1 million |

A plain counter's worst case is 46 bytes: header 6, value 17, rounding 3, index 20. One with an expiry takes 8 more, and so can exceed 48. A table that is shrinking spends about 4 more on its index. Up to 45 MB are fixed, and the zones of entry 30 add up to a thirty-second of the bound.

**Wrong guess: huge pages are free.** They were our only long pause. The first touch of one takes 6 to 16 ms in this VM.

| 20 million inserts | p50 | p99.99 | longest |
|---|---|---|---|
| huge pages | 7.4 µs | 6,227 µs | 10.2 ms |
| small pages | 10.2 µs | 155 µs | 0.9 ms |
| **huge pages, touched 16 MiB ahead by a goroutine** | 7.5 µs | 96 µs | 8.2 ms |

Small pages have the best worst case, but every lookup pays for ever, and growth is rare. Entry 30 traces one cause of the long pauses that remain.

**Wrong guess: a lookup is two cache misses.** The profile showed a third, a fifth of all the time, on a line that only forms a pointer. Go checks a pointer for nil by reading through it, which fetched each segment's first cache line. Lookups now address the slot directly.

**Speed: we aimed at 150 ns a command and missed.** `go test -bench . ./internal/quota -keys 20000000`, keys drawn evenly so that nothing is cached, two runs at a load of about 50:

| | ns |
|---|---|
| `TH.ADD` | 176, 208 |
| `GET` | 164, 197 |
| `TH.DEBIT` | 205, 238 |
| `TH.TAKE`, mostly making new buckets | 281, 375 |
| `TH.DEBIT` in a session, including the client's numbering | 520, 528 |
| loading a snapshot, for each key | 165, 181 |

Loading takes a lock, so 20 million keys take 3.5 s however many goroutines call it.
