# 3600. A SET of format 8 is logged in a commit

**Found by** an independent check of the mend in [3031](3031-format-8-still-made-strays.md).

**How it showed.** With only new replicas, three clients sent a hold, a `SET` and a hold at once. After a checkpoint and a crash, 87 of 1,677 acknowledged debits were undone.

**Cause.** The step was a command of its own. It was chosen at once, and the coordinator put another lane's hold between it and the `SET`. It was also left out when the lane was nearly full.

**Options.** One logged command must both step and set, and mean the same to 0.2.

- A flag. Only an absolute expiry steps, and `TTL` would show it. No flag that a hold may have steps.
- A transaction with a `WATCH` in it. Its reply and its fingerprint differ, so a copy through a replica of 0.2 would run twice.
- A commit. It takes a step, and carries its command's fingerprint and reply. Chosen.

**Mend.** A proposer wraps a `SET`, an `MSET` or a transaction of those in a commit that expects nothing, so it cannot fail. Any other command with such a `SET` goes to a runner. The separate step is deleted.
The first form let a pipeline's later writes pass one that had gone to a runner, so a connection now holds them back. A transaction without a script or a watch is no longer aborted for setting a balance that it has read.

**Tests.** `sim.TestInFormat8NoOrderOfHoldsAndASetMakesAStray` puts holds around what was logged. A race of 1,200 simulated tries never hit the old gap, and was dropped.
`TestWrappedSetsAreTheSameCommandToTheirSession`, `TestASetThatGoesToARunnerIsKnownToBeOvertaken`. The case now undoes 0 of 3,731 debits.

**Cost.** In thousands a second, before and after, from single runs of three replicas and an edge on four cores, in format 8 with a plan:

| | at a replica | through an edge |
|---|---|---|
| `SET` | 80, 85 | 57, 66 |
| `SET` of one key | 75, 89 | 56, 48 |
| `SET .. GET` | 71, 38 | 51, 38 |

A transaction that has a `SET` among other commands then has a script's limits, so it can have about 500 keys. In every format, a pipeline at a replica waits for such a one, or for `SET .. XX`, before it sends more on those keys.

**What stays.** A replica of 0.2 proposes the plain `SET`, and so does one that has yet to apply the store's first plan. No replica can refuse a logged command alone.
Nor can a load tell a stray from the hold after it: their records are alike. To adopt strays at once would make new replicas agree, but would undo the debits that 0.2 has answered.
