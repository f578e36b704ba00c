# 1683. Cleanup that is late uses several threads

**The problem.** Deltas and merges had one thread, which also waited for their syncs. These are its profiles with 20 million keys at the peak, from [experiments/restarts](../experiments/restarts), on a 32-core AMD machine.

| | µs a command | cores at the aim |
|---|---|---|
| `norrland`, deltas alone | 0.21 | 0.5 at 2.5 million a second, and merges besides |
| `metered`, deltas and a merge | 0.52 and 0.35 | 1.04 at 1.2 million |

The bytes are no problem: 7 and 25 a command, beside `metered`'s 145 of log.

| option | result |
|---|---|
| `keyed.Universal` for the names in a fold, in place of SipHash | kept: `metered` fell from 0.87 to 0.73 µs, and `norrland` did not move. Each is one run, and the host was withholding cores in `metered`'s. |
| a worker for deltas and another for merges | not built: the arithmetic of room assumes one writer |
| rarer merges | not built: with `metered` it is the disk's room that makes them due |
| **fold a run of chunks on half the process's threads, once the work is late** | kept |

Work that is on schedule goes as before, on one thread at low priority. A late step also writes the run before it, beside the folding. `TestThreadsArriveAtTheSameState` compares the digests, and the tests of crashes and of mixed uses also run with threads.

**Its gain is not measured.** The cluster reached only 330,000 and 1.2 million a second, where one thread is a quarter busy, so no work was late. The peak of `norrland` was the same with it and without.
That of `metered` was 264,000 with it and 328,000 without, in the two disturbed runs. The profile shows less time in cleanup there, so we blame the host, but did not repeat it.

**A surprise.** Just after `metered` is loaded, deltas take 65% of their room, though the file has 200 MB. Room is counted uncompressed, and new keys count both as deltas and as growth of the images. So a benchmark that follows a load begins inside a merge.
