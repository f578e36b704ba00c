# 7302. Packages for Python and Node

**The problem.** A call is two commands, but to send them safely takes an id, renewals, and a rule for each way in which a reply can be lost. Stock clients resend by themselves, and do not say whether a command that failed was sent.

## When an end may be repeated

A receipt lasts 30 s, and a try can run 27 s after it was sent: 22 in a partition, and 5 inside the store. *The first plan repeated an end for 20 s, as the edge does. But the edge's tries are dated, and a client's are not.*

| the earlier try | the next is | and 0 means |
|---|---|---|
| surely did not run | `END` | |
| may have, under 3 s ago | `END` | it was charged |
| may have, and the hold cannot have lapsed | `END IFOPEN` | it was charged |
| may have, and the hold can | `END IFOPEN` | nobody knows, so the caller's `on_lost` is told |

To keep the last row rare, an end that waits is sent only after a look at its customer has been answered. A call that was admitted in an outage has no hold, so its end always takes that way. A charge that is admitted so is kept as an end with the same id.

A begin that is given up or cancelled is followed by an end of nothing. That releases its hold, and its receipt shuts a late try out.

## Other choices

| choice | the other way, and why not |
|---|---|
| A meter that is not reported is charged as held. | Charging 0 makes a hang-up or a forgotten line free. |
| The caller names the lease, with the store's default. | To read it takes the customer and its tier, for each customer. |
| Python's logic is generators that yield commands and pauses. The plain and the async client each run them, in 20 lines. | Two copies would drift. Cancellation is then a `finally` in one place. |
| Python takes connections from redis-py's pool. | `Redis.execute_command` raises the same error before and after it has sent. |
| Node asks for integers as text, and makes bigints. | node-redis rounds them beyond 2^53, which ten of the largest grants pass. |
| TypeScript, compiled when it is installed from git. | JavaScript with a file of types beside it says everything twice. ESLint cannot read it under TypeScript 7 without a parser of its own, so Oxlint does. |

**A trap.** A test of cancellation failed once on a busy machine: the task went on. With a socket timeout, redis-py writes inside `asyncio.wait_for`, and Python 3.11's returns a result that is ready in place of the cancellation. The async client now times each try itself, and a test cancels at each turn of the event loop.

## The cost

`go test ./packages -run none -bench . -benchtime 1x` makes one call after another, by turns through the package and as a bare `TH.BEGIN` and `TH.END`. This is one run for each language, with three replicas and an edge on the same two cores of a crowded machine. So the waits are the cluster's, and the caches are cold: compare within a row.

| µs for a call | median, bare | median, package | the client's processor time, bare | package |
|---|---|---|---|---|
| Python | 4,884 | 4,936 | 599 | 654 |
| Python, async | 5,286 | 5,178 | 1,018 | 863 |
| Node | 5,153 | 5,449 | 451 | 708 |

A package adds no round trip. Node's also sets three timers and asks for `LEFT`; which part costs what was not measured.
