# 5150. A settle closes its name, or is refused

**The problem.** A settle that finds no hold leaves a tombstone, so that its reserve cannot open if it turns up late. Where that had no room, 0.3 answered without one. The check from outside met this in its full share, in about one group of 3,000.
Four mends had gone into that way round: [3011](bugs/3011-a-reserve-opened-after-its-settle.md), [4712](bugs/4712-a-reserve-behind-its-own-settle.md), [4801](bugs/4801-a-long-transactions-settles-close-their-names.md) and [4805](bugs/4805-a-reserve-was-granted-and-took-nothing.md). Bounded memory cannot note every name, so something must be refused.

| option | |
|---|---|
| A pool of tombstones outside the shares, and `TRYAGAIN` when it is full. Not built. | It needs a mark in the saved state, a bound of its own, and one more tier of room. If all such settles use it, one tenant can fill it for the others, in an empty store. If only those of full shares do, the machine must be told which they are. |
| Let tombstones use the whole margin. | Tried in 4801: 50 in place of 16 in a share of 256 KiB, and spends under a plan then got `OOM`. |
| Refuse transactions of over 128 settles. Not built. | The limit came only from the size of a runner's commit. With no runner it has no reason. |
| **Treat the tombstone as any other record.** | It may use the first step of the margin, as before. Beyond that the settle gets the usual `OOM`. |

The last is chosen. 4801 held against it that the name stays open, and that other writes of the transaction fail. But the caller is now told, and a connection sends the commands that it has joined again one by one.
A settle of an open hold, and a repeat within ten seconds, still need no room.

**What went.** The second run that spared tombstones, its list of names, the proposer's choice for long transactions, and the excuse in the simulator's judge. A settle no longer goes to a runner, so later writes of its connection need not wait for it. That gain was not measured.
In format 9 a long transaction is always logged with `ClosesNames`, so the mend holds before 10 is activated.

**A wrong guess.** We expected nothing else to rely on the old answer. `TH.PURGE HOLDS` does: it tries a settle on each part of a joint hold before it releases that. It now takes that settle's `OOM` for "not found". `TestAFullStoreIsEmptiedOfAnyHistory` showed it.

**Cost.** While a share is below its use, or growing values have taken that step of the margin, a settle of a lapsed hold is refused until room is made. Under small bounds, a transaction of hundreds of settles must be split.

**Tests.** `TestASettleIsRefusedRatherThanLeaveItsNameOpen`, `TestALongTransactionSettlesItsOpenHoldsInAFullShare`, `TestASettleClosesItsNameOrIsRefused`.
