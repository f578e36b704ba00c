# A short, wide tree for a counter's holds

**Problem.** Each counter kept its holds in a treap, twenty levels deep on a busy one. Those trees were 22% of the executor's time on `calls`.
And a counter's record grew by 28 bytes with its first hold and shrank with its last, which moved it each time.

**Roofline.** A hold that is closed in time need only change a sum: a few nanoseconds, in a line that the command reads anyway.

**How this was measured.** `BenchmarkReplay` at a quarter of the scale, after 70 seconds of the workload, on a machine so busy that one build varied by 50%.
So builds ran side by side, and the figure is the executor's time divided by the time to describe the same commands in the same process. That varies by about 5%.
Each is the median of two to six runs. Entries [6101](6101-ids-stay-in-the-table.md) and [6103](6103-what-a-sessions-reply-costs.md) do the same.

## Options

| | |
|---|---|
| a wheel for all holds, a sum in the counter, and a tree only for those about to lapse | The plan, and the quickest in a prototype. Not built: a saved counter has the exact end of its latest hold, also after that hold has closed, and `TH.INSPECT` lists the ten soonest. Both need an order for each counter. A jump of time would also put every hold in a tree at once. |
| a queue for each counter, and a treap for what comes or goes out of turn | Free in our workloads, which close holds in the order of opening. Real calls take unequal times, and would all end up in the treap. Not built. |
| **sorted arrays of up to 16, each part with its sum** | One deadline needs no node, up to 16 need one, and 50,000 have five levels. Nothing needs pacing. |

| for a record of one size | |
|---|---|
| keep the 28 bytes after the last hold | Memory grows, and a rare customer still pays for the first hold. Not built. |
| keep the balance in the root of the tree | The root moves before the record is written, and a command reads the record in between. Not built. |
| **a box of one cache line, whose place the record has instead of its balance** | It changes only when the record does. |

## What it gained

| | `calls` | `requests` |
|---|---|---|
| before | 11.5 | 13.9 |
| trees and boxes, alone | 10.5 | 12.6 |

To open one hold and close another takes 29 ns on a counter with one, 112 with ten, 250 with a thousand and 360 with 50,000. In a shuffled order it is 114 with ten, and 416 with 50,000 (`BenchmarkHold`).

**A wrong guess.** We expected 20 ns a level and got 30, spread evenly over checks, addresses and the search. With the fetching of boxes and nodes, trees are still about an eighth of `calls`.

**Room.** A deadline still counts for 64 bytes, whatever node it lies in, so a store's size grows evenly and as it did. A tree and its box take at most 108 bytes a deadline, which a hold's price covers.

**Advances.** To find a key's tree of advances took a SHA-256 and a map, a tenth of `plans`, though most keys have none. A sieve of counts by position now comes first: 8.8 to 8.4, in two runs each.

## What stands in the way

If a later format saved only a bound for the latest hold, and `TH.INSPECT` did not list holds, the wheel would do. It could gain that eighth at most.
