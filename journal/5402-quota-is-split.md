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

## What is not good yet

| type | methods |
|---|---|
| `store.Store` | 131 |
| `draft.Draft` | 85 |
| `quota.Machine` | 83 |
| every other | 43 or fewer |

`Store` is what the lean engine replaces, so it was not divided further: its holds, ids and lapses become stores of their own there. Most tests stayed in `quota`, since they need a whole machine, and about 100 names are exported only for them.
