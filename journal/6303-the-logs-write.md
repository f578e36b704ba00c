# 6303. What the log's write costs beside the skeleton's

**Nothing was changed.** [experiments/log-writes](../experiments/log-writes) has five writers make groups of 40 KiB durable on one disk. These are medians in µs, from three runs on a busy machine.

| | | | |
|---|---|---|---|
| no slot, as the skeleton | 524 | 1,594 | 2,005 |
| a slot of one page | 543 | 1,838 | 2,336 |
| **a slot of three pages, as the store** | 624 | 1,855 | 2,370 |
| that, with direct writes | 692 | 2,427 | 2,445 |
| no slot, direct and synchronous | 476 | 1,551 | 2,001 |

Through a mapping of the file it took 1,921 in the first run. So the slot costs a sixth, mostly as a second request to the disk, and no other way of writing is quicker. It is what tells a torn write from rot.

[The two hand-offs](1810-where-a-slow-request-waits.md) leave the disk idle for 0.2 to 0.3 ms between groups. The log's thread could take the next group by itself, if the loop sealed ahead.
That was not built: a kill could then leave the log several groups ahead of its marker, and a start allows for one.
