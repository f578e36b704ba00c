# Where the executor's instructions go

**Problem.** After [entry 6000](6000-one-path-for-every-check.md), a command of `calls` still takes over three times what the prototype does under the same load: 4,370 ns against 1,300.

**The roofline was the wrong one.** We took the executor to be bound by memory, and counted cache lines. But `calls` is no faster with so few keys that all are cached. Callgrind counted about 30,000 instructions and 900 misses of the instruction cache for a command, before the lookups were shortened. A lone charge takes about 2,300 instructions. So a quarter of the time needs about a quarter of the instructions, and no function has more than a few percent of them.

| of the time on `calls` | |
|---|---|
| judging, charging and replying | 18% |
| storing the call's id | 17% |
| hashing, fetching and finding records | 16% |
| saving keys and listing their changes | 12% |
| fetching the trees of holds | 10% |
| entering and leaving them | 9% |
| opening keys, and their time | 9% |
| sessions and the sweeper | 8% |
| decoding | 4.5% |

Some of these overlap.

## Each idea by itself

Variants took turns in one process, as in entry 6000. The patches that lost are in [experiments/hot-path](../experiments/hot-path), where we kept one.

| idea | gain | |
|---|---|---|
| hash eight names at once | 2 to 4% | kept |
| ask for each burst of lines twice | 2.5%, and none with warm caches | kept |
| append a varint without a branch | 1% | kept |
| a lone charge goes past the dispatch, and a plain counter past the counts | 2 to 3% | too little for a second statement of which commands are plain |
| decode a varint from one word | none, or a loss | |
| our own check of a record, for xxh3 | 6.8, 7.1, 10.8 and 31 ns for 17, 46, 94 and 350 bytes, against 5.2, 7.4, 9.6 and 23 | CRC-32C was slower still |
| groups of 16 to 128 commands, for 32 | none, or a loss of up to 8% | |
| ask for records a few commands ahead, and not in bursts | none on lone charges, at most 5% on `calls`, even with the addresses for free | |
| do not ask for the directory's entry | a loss of 13% | |
| prefetch into the second cache only | a loss of 35% on `norrland` | |
| loads for prefetches | within 2% | |
| ask for the sweep map's word with the record | a loss of 1 to 2% | though `NoteEnd` has 5% of `metered`'s profile |
| build with the benchmark's own profile | 3 to 8% | |

## Wrong guesses

- That cells, copies and resizing were most of the cost. Removing the copies and the resizing gave about 12%.
- That a line which is hot in a profile can be had for a prefetch. The wait mostly moves to the next miss.
- That opening a group in one pass would show. It is kept because it is shorter.

## What stands in the way

The prototype leaves out what the product promises. Every record and row is checked when read and sealed when written. Names have a keyed hash. Each change is encoded again for the saved state, and every record is priced and swept. Each of those costs a few percent.

What is left to try, by our estimates: list a changed key once for a checkpoint and not for each change (a part of the 12% above); give lanes the identities of numbered commands that are in no chain; keep a sliding window's counts from being copied to the heap. A factor of two needs more than one executor ([entry 1831](1831-more-threads-for-the-executor.md)), or fewer records for a call.
