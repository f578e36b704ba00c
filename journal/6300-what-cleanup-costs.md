# 6300. What cleanup costs, and why a checkpoint was felt

**Problem.** At 300,000 commands a second, `metered` is always in a checkpoint, and nobody had a baseline to say what that costs.

## Why it is always in one

It is meant to be. A merge is paced to end when the next is due, so that it is as gentle as it can be. With 20 million keys the deltas have 1.9 GB of room, counted uncompressed,
and take 17 MB a second. A merge so lasts about a minute, and the next follows at once. The file has 0.65 GB, since these keys compress sixfold.

| to leave gaps between merges | |
|---|---|
| merge four times as fast, from the same moment | Not built. The work for each command is the same, the backlog half as large, and each merge four times as easily felt. |
| count the room compressed | Not built. It would halve the merges, and save 0.1 µs a command. But a merge may come to the chunks that grow before those that shrink, and may be begun again to a later cut, and we found no simple rule that keeps the bound then. A start and a catch-up would have twice the deltas to fold. |
| **leave it, and make it cheap** | Chosen. |

## The loop walked the catalog in every turn

The first profile, of a lone replica with all the keys, showed what a checkpoint did to commands. While a merge ran, `Manager.nextMerge` summed every section of every delta after the checkpoint,
to see whether that had come too early. That is up to 100,000 additions, and the coordinator asked in each turn, every replica in each of its chores and beacons.
**It was 23% of `Node.Turn`,** and grew through each merge. It took a store over half full to show, so runs with a quarter of the keys never did.

The sum is now made once, by the worker, with each catalog. `TestATurnGoesBySumsAndReadsNoListOfSegments` takes the list away, and asks the loop's questions again.

## For each command of `metered`

`BenchmarkCleanup` has half of the keys, one core of a busy machine, and the thread's own clock. Its runs differ by a fifth. The roofline is our estimate, from the bytes at 3 GB a second and the codec's speed.

| | ns before | after | roofline | bytes written | syncs a second, before and after |
|---|---|---|---|---|---|
| a delta | 460 | 340 to 400, and twice 480 | 150 | 17 | about 80; 3 |
| a merge, once in 55 deltas | 270 in a replica | 250 to 270 | 150 | 9 | about 50; under 1 |
| the loop's questions | 350 in a replica | 0 | 0 | | |
| the log, on a lone replica | 290 | the same | 100 | 130, and 12 KiB a group | one a group |
| the scrub, by arithmetic | 1.3 | the same | | 0 | 0 |

The syncs are worked out from the size of the pieces. A cut takes the executor 0.5 ms at most, and took 1.1 once in seven runs. It copies the replies that no client has acknowledged yet, up to 2 MiB.

| change | by itself |
|---|---|
| a key's time is dropped without decoding it, and an id is not encoded again | the filter fell from 0.49 to 0.17 s in a delta's 2.9 |
| the next block of changes, and those to compare with, are asked for ahead | 0.99 to 0.83 s |
| a piece is only written back, and the file synced at the segment's end | system calls from 0.44 to 0.30 s, and 0.63 to 0.53 in a merge |
| dealing out takes steps of 1 MiB, and small chunks do not yield | 12% of a delta, in a replica behind an edge: 1,558 samples against 1,406 and 1,368 |
| a merge sizes its set of names by the chunk before | within the noise |

**In a replica a delta costs up to twice what it does in the benchmark,** since each step begins with cold caches: 770 ns on busy cores.

**What is left.** A merge is a third codec, a quarter names and a fifth the kernel. No one item is worth a new format. At 1.2 million commands a second, deltas and merges need most of a core, and go to [several threads](1683-cleanup-on-several-threads.md).
