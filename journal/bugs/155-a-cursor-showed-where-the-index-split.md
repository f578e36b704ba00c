# A cursor showed where the index split

**How it showed.** A tenant filled the store until one chunk was a record short of a split. From then on, `SCAN`'s cursor told it whether each new key was in that chunk. It kept those keys, gave them large values, and took the replicas past both `--max-disk` and `--max-memory`.

**The cause.** A page ended where the first segment of any of its chunks ended, and the cursor was that place.

**The mend.** A page now reads on across segments. Where it ends depends only on the number of records, and in a crowded range on the tags themselves, which a client sees anyway.

**`DBSIZE` showed chunks too,** as [entry 74](../74-sectors-reads-and-sizes.md) feared. We let a key expire together with a marker, and timed the two drops in `DBSIZE`. Each key had a gap of its own, the same again within a few milliseconds in three tries of four, because the sweeper went chunk by chunk. Hiding the count would not do, since the room in use and the width of a page show it too. Nor would a new order for each lap, which breaks the bound on garbage. So the sweeper now goes in the order of a scan, which shows nothing new.

**What is left.** A client can still tell eight groups of chunks apart. Fine timings and the sizes of files might tell it more.

**Tests.** `table.TestCursorsDoNotShowWhereTheIndexSplits` requires the same cursors from two tables whose indexes are split differently. `quota.TestTheCountOfKeysDoesNotShowWhichShareAChunk` watches the sweeper.

**The cost.** A page of `SCAN` takes about as long as before. Sweeping costs 1.8 times as much for each record. That shows in a nearly full store whose keys keep ending: a new key takes 2.6 µs at 95% where it took 1.4, and 4.8 at 99% where it took 2.7 (`BenchmarkChurn`, one run on a busy machine). Half full, there is no difference. The sweeper also works in pieces of 2,000 records, where it took 400 at most.

## If a client tells chunks apart all the same

**The cause.** A chunk is folded, sent, scrubbed and loaded whole, in several copies, and its old image stays until the new one is durable. Nothing limited its size.

**What we did not do.** Folding in pieces would bound the memory, but not the disk: that needs a merge that commits in the middle of a chunk, and so a catalog, bundles and backups that name parts of chunks.

**The mend.** No chunk can become large.

- A chunk with 32 times its even share of the bound takes no new key, hold or id, and no longer value (`table/crowding.go`). That is four times what `SCAN` lets a client reach.
- Names that come and go fill a chunk's deltas and not the chunk. So a merge is due once those hold half of the memory for changes, and deltas wait for it at twice that. A peer is sent such a chunk whole.
- A load takes only so many bytes of chunks at once, and the room that is kept for a merge follows the largest chunk.

With a build that puts every key in one chunk, three replicas under 128 and 256 MiB peaked at 55 MiB of disk and 145 of memory, through large values, 300,000 keys that came and went, scrubs and a catch-up.

**Tests.** `quota.TestNoChunkBecomesMoreThanASmallPartOfTheState` and `checkpoint.TestOneChunksChangesNeverPileUp`.

**The cost.** Whoever crowds a chunk makes others get `OOM` for one new name in 1,024, even inside their shares. Client sessions are not counted; they have a sixteenth of the bound between them. A counter for each record that comes or goes; not measured.

**The attack.** Reading found nothing more in the cursor. But `fullness` in `INFO` counts the index, so it jumps when a segment splits, and rounding it would leave the edge of `OOM` to show the same. We did not try that out. It is one more reason why no bound may rest on chunks being even.

**A second attack.** The load of entry 148's attack, with up to 32 chunks at their limit, peaked at 140 MiB of memory under a bound of 160, and at 919 under 1,024. But the limit itself could be turned on other tenants: see [entry 351](351-one-tenant-could-fill-a-chunk-for-all.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
