# Snapshot files: two slots, small pieces, light compression

**Problem.** A snapshot shares the disk with the log, and p99 may at most double while one is written.

## How much to flush at once

`experiments/syncs`, as in entry 14, with a snapshot beside each of the five logs, paced to 40 MB/s. The log's wait in ms, over eleven rounds:

| snapshot pieces | p50 | p99 | median round's p99 |
|---|---|---|---|
| none | 0.28 | 0.60 | 0.57 |
| **64 KiB, `fdatasync`** | 0.39 | 0.89 | 0.87 |
| 256 KiB, `fdatasync` | 0.34 | 1.29 | 1.23 |
| 1 MiB, `fdatasync` | 0.31 | 2.79 | 2.79 |
| 64 KiB, `sync_file_range` | 0.36 | 1.30 | 0.73 |
| 256 KiB, `sync_file_range` | 0.31 | 1.22 | 1.11 |

Asked for 250 MB/s each, over three rounds, with a p99 of 0.62 when alone:

| snapshot pieces | MB/s reached by each | the log's p99 |
|---|---|---|
| **64 KiB, `fdatasync`** | 138 | 1.00 |
| 256 KiB, `fdatasync` | 249 | 1.65 |
| 64 KiB, `sync_file_range` | 235 | 1.32 |
| 256 KiB, `sync_file_range` | 250 | 2.71 |

**Choice.** 64 KiB and `fdatasync`: 1.5 times the log's own p99 when paced, and 1.6 times flat out. `sync_file_range` is not clearly better for the log, and exists only on Linux. The price is a ceiling on a snapshot's speed, of 64 KiB for each sync: 138 MB/s here, less on a disk with slower syncs.

**Wrong guess.** We first wrote pieces of 256 KiB, which by themselves double the log's p99.

A first, noisier run (three rounds; p99 of 1.14 alone, 1.78 and 2.03 beside 64 and 256 KiB) also had two variants that p99 does not expose. Pieces of 16 MiB had a p99 of only 1.42, but a p99.9 of 42 ms. Unlinking the old file, of just 80 MB, and writing a new one had a worst wait of 69 ms, against 16 when overwriting. Hence two slots overwritten in place, which shrink by at most 16 MiB at a checkpoint.

## Compression

`experiments/compress`, on made-up chunks of 5,000 keys with a value and a time each. One core:

| | size, numbered keys | size, random hex keys | encode MB/s | decode MB/s |
|---|---|---|---|---|
| none | 100% | 100% | | |
| S2 | 43% | 64% | 993 to 1,029 | 2,748 to 3,069 |
| **MinLZ**, fastest | 41% | 61% | 958 to 1,012 | 2,900 to 3,314 |
| zstd, fastest | 24% | 37% | 176 to 237 | 950 to 1,124 |

**Choice.** MinLZ. A second of CPU for each gigabyte saves 40 to 60% of the writes, and of a catch-up's traffic, since chunks travel as they are stored. We began with S2, whose encoder turned out to be deprecated in MinLZ's favour. zstd saves more for four to six times the CPU; a chunk's encoding byte leaves room for it. The disk bound never counts on compression.

## A catalog, not headers

With a header in each slot, a lost file would look like a slot never written, and the store would fall back to the older snapshot. So one small file, replaced atomically, says what both slots hold. Six planted bugs (missing syncs, a constant salt, a reader that ignores reuse) were all caught by the crash tests and their neighbours.

**Known limit.** A chunk added again with another digest, as after a divergence, takes room twice until that slot is next begun.
