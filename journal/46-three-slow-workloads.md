# Three slow workloads, and two kinds of machine

**Problem.** `long-keys`, `holds` and `all-skewed` had missed 34%, 20% and 8.7%, and we had not traced why. We blamed checkpoints, which were running most of the time.

**First surprise.** On an idle Intel machine with a large cache, the same code missed 0%, 0.48% and 0.02%. So we made the workloads harder until they failed there, and timed every turn, sync, frame and batch, there and on an AMD machine with 32 MiB of cache. There were four causes, and only the last has to do with checkpoints.

**1. Long commands queued behind the edge's pace.** With keys of 512 bytes the median wait was 11 ms, while an edge's round trip was 2.9, and straight to the replicas it was 3.7. A pack ends at 32 KiB, but it counted as full, and so free of the pace, only at 512 commands. One pack of 60 at each pace carried less than arrived, and the queue stood at 512 for good. Bytes now count too. With keys of 256 bytes the trap opens only once the round trip passes about 4.5 ms, which is why it looked like a matter of slow hosts.

| | before | after |
|---|---|---|
| 512 bytes, Intel: p50, p99, miss share | 9.7, 96, 12%; 11.0, 29, 7.4% | 5.1, 10.8, 0.002% |
| `long-keys`, AMD, three alternating runs: p50 | 26.1, 15.1, 14.1 | 18.4, 8.7, 9.2 |
| miss share | 80%, 38%, 29% | 51%, 3.7%, 7.7% |

**2. The generator stalled.** It kept its open holds in a ring that doubled, and was up to 31 ms late on `holds`. It now keeps them in blocks. That is no gain of the store's, so every comparison here has it on both sides.

**3. Chains of waiting commands**, on skewed `TH.ALL`: [entry 47](47-convoys.md).

**4. On the AMD machine, the loop waits for memory.** In a checkpoint under `holds` it was busy 83% of the time, and applying took 1.5 µs a command. The log took 0.5 ms with or without the checkpoint, but a turn's p99 went from 1.1 to 4.3 ms. Only a command's one key was fetched ahead ([entry 30](30-cpu-for-each-command.md)); holds' records, `TH.ONCE` ids and the parts of a transaction were not. `quota/hints.go` fetches those too. Nanoseconds a command, on Intel, one run each:

| `go test ./internal/quota -bench 'Groups\|Holds\|Numbered' -keys 20000000` | before | after |
|---|---|---|
| a transaction of three debits | 2,490 | 751 |
| `TH.ALL` of three | 1,086 | 941 |
| reserve and settle, among a million holds | 744 | 467 |
| a plain numbered debit | 240 | 255 |

**That did not show from outside.** Three alternating runs on the AMD machine, p99 and miss share:

| | 7d7c363 | 8385491, with all of the above |
|---|---|---|
| `norrland` | 12.0, 11.8, 12.0; 0.016, 0.006, 0.14% | 11.8, 12.3, 11.0; 0.013, 0.048, 0.014% |
| `all-skewed` | 25.6, 19.5, 19.5; 5.9, 1.4, 1.5% | 26.1, 23.6, 18.4; 6.1, 2.7, 0.78% |
| `holds` | 24.6, 22.0, 18.9; 6.2, 2.6, 1.3% | 28.2, 23.6, 20.0; 9.6, 3.4, 1.8% |

`all-skewed` is the same within the noise, and `holds` a little worse in all three pairs. Before the hints, at 92a817a and on a busier host, `holds` had been worse by more: 99.7, 28 and 57% against 96, 21 and 20%. We do not know which change costs that, since we did not time them apart, and the newer code always ran second. What is left in the profile is the table's and the holds' trees' cache misses, and the capture's walk, at a seventh of the loop's time. **Moving the capture off the loop is what we would try next.**

**Wrong guesses.** That the log's volume or the checkpoints' writes made long keys slow: a sync took 0.8 ms. And that the misses on the Intel machine could be tuned away. Those that we traced there were the one disk stalling all five logs at once, or the generator.
