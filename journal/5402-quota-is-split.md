# The state machine is split into packages

`quota.Machine` had 387 methods, through five embedded layers, and 50 files touched the table. Its storage, its sessions and its admission are all about to be rebuilt, by different hands at once.

## The layout

The first plan had eight packages. Following the real dependencies gave fourteen, which `quota/doc.go` lists.

| the plan | what was built | why |
|---|---|---|
| `entry` has the saved bytes | `record`, `books` and `entry` | Values, draws and books are needed by everything, and the saved state only by checkpoints. |
| `room` has prices and admission | `price` and `capacity` at the bottom, `room` at the top | The store counts by prices, and admission looks at the store. |
| `store` has changes | `changes` by itself, and `replies` *below* `store` | Sessions need only a place to list their changes. Loading and sweeping then call them directly, with no interface. |
| `money` apart from `quota`'s evaluator | `txn`, `money` and `eval` | The two called each other. What both need is the command in hand: its time, its cells and its reply. |

"One package alone imports `table`" became "one package alone has the table", which test/layers enforces. The others still name a record by a `table.Key`. Aliases for those types would only have hidden the import.

## How

In two steps, so that the compiler checked each. First the methods got new receivers inside the one package, which embedding allows with no change to any call. Then a throw-away program, on `go/types`, spelled out the embedded fields, exported what crossed a border, and reported whatever referred upwards. Of about 1,000 declarations, only a dozen did. It also planted each bug of the package, rewrote that copy in the same way, and took the new patch from the result: 202 were carried so, and four needed a hand.

The recordings of formats 7, 8 and 9 replay as before.

One thing broke in silence. The simulator flips bits in a replica's memory, which it finds by the names of fields, and it took a missing field for a replica without a machine. A planted bug showed that ten minutes later. A missing field now panics.

## What it costs

Nothing that can be measured. dab38e5e and 89d2e677, which has this split, [the replica's](5450-the-replica-in-twelve-packages.md) and most mends of 0.4, ran in turn on one machine with 32 cores, each with its own profile for the compiler.
Five replicas and four edges; `metered` has 20 million keys, `norrland` half of its own and `calls` a quarter. Runs were 6 to 20 s long. The host withheld 4.6% and 1% of the first pair's time, and the machine got quicker from each run to the next, which favours the second column.

| | dab38e5e | 89d2e677 |
|---|---|---|
| `metered` at 300,000 a second: miss share | 84; 45; 19% | 52; 18; 2.4% |
| its p99, ms | 270; 66; 38 | 94; 36; 23 |
| `norrland` at that rate: miss share | 1.9; 0.25; 0.41% | 0.66; 0.21; 0.04% |
| peak through the edges, thousands a second: `metered` | 389; 459; 499 | 435; 531; 592 |
| `norrland` | 709; 964; 1,053 | 822; 936; 1,105 |
| `calls` | 66; 87; 93 | 70; 85; 101 |

No answer was wrong. The drift is larger than any difference, so this shows no gain either. In the last run of `calls`, at full overload, p99 was 1.2 s where the other five had 0.5 to 0.6. That was not traced.

## What is not good yet

| type | methods |
|---|---|
| `store.Store` | 131 |
| `draft.Draft` | 85 |
| `quota.Machine` | 83 |
| every other | 43 or fewer |

`Store` is what the lean engine replaces, so it was not divided further: its holds, ids and lapses become stores of their own there. Most tests stayed in `quota`, since they need a whole machine, and about 100 names are exported only for them.
