# 10401. What checkpoints cost with accounts

**Problem.** Deltas and merges take a third of a core on each replica at 300,000 commands a second of `accounts`. At 800,000 they must still keep up.

**The cost was not cut,** in time or in bytes. Work that is late got quicker.

## Where the time goes

This is the profile of a replica over 41 s, with a quarter of the customers, on an Intel machine whose host withheld 0.1%. A command makes about 230 bytes of changes. Half of them are replaced before the cut, and the rest compress to 50.

| a delta, ns a command | now | roofline | |
|---|---|---|---|
| dealing the changes out, with their checks | 195 | 80 | one read from memory, one copy and two checksums |
| listing and gathering each chunk's | 290 | 100 | a hash, a probe and a copy for each |
| compressing | 235 | 235 | the codec does 430 MB a second on these records |
| the kernel | 95 | 95 | |
| in all | 850 | 510 | the rooflines are our estimates |

A merge adds 410 to 450 ns and 18 bytes, by `BenchmarkCleanup`. It must read every delta once, and a third of its time is the codec.
So the work is within twice its roofline for this format, and no part of our own is over a tenth of a core.

| tried | result |
|---|---|
| the codec's quickest level | It takes a quarter off compressing, which is 7% of a delta, and writes 8% more. Not kept, since the logs share the disk. |
| [copying unchanged entries in runs](../experiments/rejoin/copy-runs.patch) | Deltas took 871 ns against 880 with `accounts`, and 497 against 486 with `metered`. Merges did not move. Not kept. |
| rarer cuts, so that more changes are replaced | Not tried. The memory for changes sets the pace, and a receipt lives for many cuts. |
| rarer merges | Not tried. The deltas' room makes them due, and deeper deltas slow a rejoin. |

## At 800,000 a second

One thread would need 1.0 core and its waits for the disk, so the work is then late, and [uses several](1683-cleanup-on-several-threads.md). `BenchmarkCleanup -cleanup.late` gives the time on the wall. These are two runs each, on 18 cores of that machine, whose disk others used too.

| ns a command | a delta | a merge | so at most, a second |
|---|---|---|---|
| as it was | 609, 671 | 120, 118 | 1.3 million |
| **a late delta folds a whole step's changes at once** | 491, 515 | 112, 123 | 1.6 million |

Each band had been a run of its own, which waited for the disk to take the one before. That is dozens of waits for a delta. An earlier run of the old code took 1,227 ns for its deltas, which would not have kept up, so **a slow disk can still be the limit.** Each replica writes 55 MB a second of state at that rate.

No real cluster reached 800,000. One ran at 442,000 for 35 s on 32 cores and refused nothing. Its deltas took at most 69% of their room, but its first merge had not ended, so that shows little.
