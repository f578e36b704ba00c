# The log: reused files, buffered writes, and marks that tell torn from damaged

**Problem.** Every answer waits for a sync, and a replica must never take a damaged log for a shorter one.

## How to write

`experiments/syncs`: five logs on one disk, each writing a group of 9,000 bytes at most once a millisecond (they reached about 690 a second). Eleven shuffled rounds of one second. The disk is a virtual one with ext4 and no file-system journal, shared with other work, so differences of a third in p99 are noise. Time for a write and its sync, in ms:

| | p50 | p99 | p99.9 | median round's p99 |
|---|---|---|---|---|
| a growing file | 0.57 | 1.35 | 3.82 | 0.97 |
| a reused file, buffered | 0.29 | 0.69 | 3.14 | 0.66 |
| a reused file, `O_DIRECT` | 0.31 | 1.02 | 7.32 | 0.61 |
| **package wal** (reused, buffered, with checksums, seals and renames) | 0.28 | 0.60 | 2.83 | 0.57 |

An earlier run, of three rounds of two seconds, was worse. In the table's order, p50 was 0.60, 0.37, 0.35 and 0.38, and p99 was 1.74, 1.01, 0.86 and 1.14. In it, files with holes, which is what the writer makes when no spare is ready, cost as much as growing ones (0.58 and 2.01).

**Choice.** Reused files, buffered. Reuse halves the median. Direct writes gain nothing that we can measure, and would send every read by a lagging peer to the disk.

While the ring still grows, zeros are written beside the log. Steps of 64 KiB were no better than steps of 256 KiB (p99 of 1.31, 1.65 and 0.89 against 1.30, 1.45 and 1.41, with the machine busy), so the larger stay.

## Torn or damaged

Only one group is ever unsynced, so a bad group followed by a good one is damage. That leaves the last group, which is acknowledged like any other and has nothing after it.

- Syncing a second record after each group would double the wait. Not built.
- A stamp in every sector would tell the two apart always, but cuts every group into pieces. Not built.
- **Chosen:** after the sync, write the next group's mark without syncing it. It costs one write to the page cache, which does not show in the table. It survives the death of the process, and every replay writes it durably.

What remains: if the last group is damaged *and* a power cut took its seal, it reads as torn. `TestDamageAfterAPowerCut` reaches that case, and no other, in 3,000 random power cuts with one flipped bit. Damage that destroys a group together with every mark after it also reads as torn.

## Checks

A model crashes or kills the log at every disk operation, and again during recovery. Every bit of a used ring is flipped, and every file removed and cut. We then planted 14 bugs by hand, mostly missing syncs and checks. **Five survived** tests that covered 95% of the statements: the seal of a replay (twice), a group that runs past the last file, and reuse in the middle of a read, which all have tests now; and the folder sync after removing a released file, which recovery does not depend on.

Replay reads 2.2 GB/s from the page cache. On the fake disk a group costs 0.7 µs.
