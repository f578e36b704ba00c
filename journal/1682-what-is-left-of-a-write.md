# 1682. What is left of a write of the log

**The question.** After [1681](1681-one-sync-for-a-group.md) a write is three requests to the disk: the slot, the group and a flush. Is another design worth building?

[experiments/requests](../experiments/requests) has five writers on one virtual disk, with no pause, on a calm 32-core AMD machine. These are p50 and p99 in µs, from the slower of two runs.

| | 8 KiB | 32 KiB | 256 KiB |
|---|---|---|---|
| two syncs, as in 0.1 | 594, 922 | 656, 1,009 | 991, 1,510 |
| **slots** | 346, 570 | 413, 677 | 749, 1,298 |
| slots, with direct writes | 418, 650 | 480, 761 | 788, 1,257 |
| all bytes in one place, which is the floor | 320, 545 | 380, 715 | 717, 1,231 |
| the same with no flush, which is unsafe | 155, 233 | 204, 293 | 420, 919 |
| slots, and ten writers | 513, 916 | 562, 1,072 | 1,351, 2,497 |

- **The slots gain about 0.25 ms a write,** and are within 9% of the floor. We had guessed that the disk serves requests one by one, so that the second place would cost a third. It is the flush that costs.
- **Direct writes lose,** since the two then wait for each other.
- **Overlapping syncs were not built.** Ten writers stand for two in flight on each replica. A vote now waits for half of the write under way and all of its own, which is 0.62 ms at 32 KiB.
  With two in flight it would wait for about 1.25 writes of 0.51 to 0.56 ms, which is no less. On a disk of its own it might gain 0.05 ms, for a third slot and two groups in doubt.
- **The hand-offs stay.** There is one each way, by a futex and by the loop's bell. A group is sealed at the end of the turn that learns of the last sync, so it has that turn's votes. Sealing it earlier would keep the disk busier, and make those votes wait for one more write. That was not timed.

In a cluster at its peak of 1.2 million `norrland` commands a second, the log's thread takes a tenth of a core, and makes about 750 writes a second.
