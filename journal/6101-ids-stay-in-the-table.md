# Ids stay in the table, and its index takes one line

**Problem.** Deleting what had ended was 27% of the executor's time on `requests`, about 1,500 ns for each id or tombstone. Half of a deletion moved another record into the gap.
Laps of the sweeper took over a quarter of that time, though the store was not growing. And a step of the sweeper could delete thousands of records.

**Roofline.** An id is written once and must become absent once: two lines of an index, and two or three of its own. At 30 to 50 ns a line, that is about 200 ns for its whole life.

## Options

| | |
|---|---|
| pages that are freed whole, under an index of their own whose slots end by themselves | The plan. Not built. Cursors, copies and loads go through one index in one order. Each life needs a started page, `TH.FORGET` and closed holds leave dead bytes to compact, and tenants need each record's room back. In a prototype, to delete one by one lost only 27 to 50 ns a command. |
| 255 holes in a slab, and not 15 | No gain. A barrier ends a second's ids at once. |
| **holes in a list, as many as the prices of ids have room for** | They may take 24 bytes for each id or hold. |
| **ended ids go as growth asks for their room** | Laps used to delete them early. The next ids then counted as growth, which drove the next lap. Four rules of pacing became one. |
| **a row of the index is one cache line, with its own check** | To add or remove a slot took the segment's head, its checks and two or three lines of slots. |

## What each gained

The measure is that of [entry 6100](6100-a-short-wide-tree-for-holds.md).

| | `calls` | `requests` |
|---|---|---|
| before | 9.4 | 12.0 |
| holes, and deleting by growth | 9.2 | 10.5 |
| and rows | 9.0 | 9.1 |

In profiles of `requests`, a deletion fell to 660 ns with the first and to 260 with both. `metered` showed no change beyond the noise.

A row has seven slots, and a segment splits at the same count as before, so the index takes the same memory. It is then up to 93% full.
A slot that finds its row full goes on by one of eight routes, and rows count those that pass. At 84%, with records coming and going, a search for an absent key reads 1.8 rows. With four routes it read 3.0.

**A wrong guess.** When holes were too many, we first closed the one that had just been made. Holes that ended keys had left then kept all the room, and every close of a hold moved a record.
Slabs whose holes nobody uses now give way first. That took only a third off the moves of `calls`.

**Short steps.** A page of the sweeper reclaims at most 384 records, and is swept again if it had more. Ids that were loaded are listed like others, so no lap has to find them after a start.

## What stands in the way

On `calls`, deletions and moves are still about 5% of the time. We take it that receipts drift between classes of size as the numbers in them change, but did not check. Pages would gain about half of that.
Ids that live for over an hour are left to the laps, as before. The first lap after a load visits every record.
