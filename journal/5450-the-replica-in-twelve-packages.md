# The replica is twelve packages, and the request path sees it through ten methods

`replica` had 11,000 lines in one package, and `Node` had 143 methods. Every part embedded `*life`, and so saw all the settings and whatever another part had left there. The request path is about to be rebuilt by several people at once, so it had to stand alone first. `replica/doc.go` lists the result.

| | before | after |
|---|---|---|
| the largest package | 11,000 lines | `replica` and `localcopy`, about 2,500 each |
| methods of `Node` | 143 | 53 |
| the type with the most methods | `Node` | `driver.Server`, 58 |

## How a part sees the rest

| | for | against | used for |
|---|---|---|---|
| **An interface of its own** | It can be read, tested and replaced without a replica. | A call in place of a field, and an adapter to write. | `propose.Host` (10 methods), `members.Host` (6), `localcopy.Transitions` (2) |
| **A named field, `shared`** | A program can make the change, so no meaning slips. Each use shows where it comes from. | The part can still reach every setting, and lines are longer. | the other parts |
| Copies of the settings that it needs | The smallest view. | The id, the number of voters and the shares change with each epoch, so a copy goes stale. | only the three fixed durations of `propose.Config` |

`propose` is below `shared`, and so cannot reach it. `joining` and `members` have the whole `localcopy.Copy`, because they exist before a blank replica has its parts. `voter`, `follower`, `reader` and `source` still embed `*Node`: they are its roles, and no parts. `shared.State` still embeds `Settings`.

## What stayed where it was

- `Status` is in `replica`. A package of its own would spare the operator's tools an import, but nearly every one of them names it.
- A split, an activation and the requests that wait for a barrier are in `replica`. Each compares Nodes to know its own proposal, and needs most parts. Above `replica` they would have made it export all of those.
- The sockets went to `driver`, and not to `process/server`, which assembles ports and knows nothing of a Node.
- "Detour" and "hollow" keep their names, since `paxos`, `checkpoint` and the simulator's stories have them too.

## How we know that nothing changed

A seed decides a whole simulated run. Six seeds of each of twelve kinds gave the same trace, byte for byte, before and after each of the two steps. That does not cover `driver`, `offline` and `system`, which only tests with real files and sockets run.

`BenchmarkBatch` makes as many allocations as before, 666 and 676. Its times varied by a factor of two on a busy machine, so they say nothing of the interface's cost. The profile for builds, `cpu.pgo`, goes by functions' names, and so helps none of those that moved until it is recorded again.

## A wrong guess

That the compiler would find every user. A test of the simulator reads a field of the intake by reflection, and failed only when it ran.

Other tests reached into the request path, and now use `Path.Backlog`, which should outlast a rebuild. The test of the pace set the time of the last batch by hand; it now has a pace that is longer than the first command takes, and checks that. The test of a lane's limit became two: that the limit arrives, and that it holds.
