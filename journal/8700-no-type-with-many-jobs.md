# Types with one job, a client without the edge, and a product that did not shrink

After the split into packages ([5402](5402-quota-is-split.md)), seven types still had more than 60 methods. The Go client imported package `edge`.
And the product was to be no larger than version 0.3. The first two are mended, and the third is not.

## The types

For each method I listed the fields and methods that it uses. Those that share fields became a type, held in a named field.

| type | methods before | after | what left it |
|---|---|---|---|
| `store.Store` | 141 | 54 | `Holds`, `IDs`, `Pages`, `Lapses`, the advances, the lookahead, and the hashes |
| `table.Table` | 88 | 50 | the index, the holes, `Walker` and `Filler` |
| `draft.Draft` | 85 | 47 | `Loader`, `Lives` and `Collections` |
| `quota.Machine` | 84 | 49 | `Applier` and `Browser` |
| `wal.Log` | 69 | 40 | `Space`, with the files and both locks |
| `edge.Edge` | 69 | 55, as `uplink.Uplink` | all that only an edge process needs |
| `command.Command` | 65 | 58 | `Calls`, which is a view of the same bytes, and two methods that only tests called |

The parts of a store, a table and a draft point back at their owner, so each can still reach its neighbours. Interfaces would have hidden those,
at the price of an indirect call on the hottest path. I did not build that.

**Embedding still hides some.** `test/layers` counts the methods that a type gets from what it embeds. Fourteen types pass 60 in that way, and it lists each with a limit.
The largest is `paxos.Node`, with 210, whose roles own their fields and lend it their methods ([1621](1621-roles-that-own-their-fields.md)).
The simulator's `world` has 147 of its own, and is not held to the limit.

### What it costs

Two builds replayed one recorded history at the same time, on one core, without the build's profile. That is exact to about 1%. Each gave the same replies.

| change | `metered`, ns for a command | `accounts` |
|---|---|---|
| store, draft and machine | 1,190 to 1,206 | 2,259 to 2,278 |
| table | 1,049 to 1,038 | 1,617 to 1,605, and 1,610 to 1,590 |

The first change adds 0.05% to the instructions that callgrind counts. `BenchmarkReplay`, run in turn on `metered` and `calls`, showed no cost either, but could not have seen one under 5%.

## The client

It never imported `poll`, but it carried the repair of plans, the sharing of scripts and an edge's readiness, and worked the last out in its turns.

- **Renaming `edge`** would have met the letter, and left all that in other people's programs.
- **A client of its own, on `session` and `route`,** would have needed a second copy of the links, the voters' lists and the listings.
- **Chosen:** `uplink` has what both need, and tells an optional observer of its turns. `edge` is that observer, with the scripts and the plans. That adds 115 lines.

## The size

These are all lines of the Go files under `client`, `cmd` and `internal`, without tests, test data and `lab`.

| | 0.3 | now | more |
|---|---|---|---|
| all | 121,117 | 136,658 | 15,541 |
| `state/account` | 0 | 3,511 | 3,511 |
| `state/quota` | 17,250 | 20,067 | 2,817 |
| `front/envoy` | 6,996 | 8,852 | 1,856 |
| `session` | 3,462 | 4,587 | 1,125 |
| `replica` | 11,513 | 12,528 | 1,015 |
| `front/web` | 2,506 | 3,257 | 751 |
| `client` | 1,229 | 1,842 | 613 |
| `paxos` | 6,861 | 7,382 | 521 |
| `thread` | 251 | 772 | 521 |

Files that serve only accounts have about 6,800 of the new lines, in all layers. Imports alone grew by 1,600, as 985 files became 1,175.

I expected to find thousands of lines that the rebuilds had left behind. That was wrong.

- `deadcode` finds 30 functions of ours that the binary cannot reach. The tests or the laboratory call them all, and most need what their package keeps private.
- A search by types for names that nothing uses, and for fields that nothing sets or reads, found about 70 lines. They are deleted, or have moved to the tests that call them.
- The longest run of logic that stands twice has about ten lines. Nearly all longer matches are imports, tables and encoders of the same shape.
- The files for older formats have 573 lines, and replays and restores need them.

The splits added more than that saved, so this work made the product about 220 lines larger. To reach 121,000, features would have to go.

## What went wrong

A split crossed a rewriting of the planted bugs, and two of them then failed the test of renaming on the main branch for eight minutes.
Run that test after the last rebase, and not only before it.
