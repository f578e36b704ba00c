# 4801. The settles of a long transaction close their names

**Found by** an independent check of the core, as the rest of [3606](3606-a-pipelines-settles-closed-no-name.md).

**How it showed.** A transaction had 129 settles, of which one found no hold. Its reserve came later and opened, though the store was nearly empty.

**Cause.** Such a transaction never left tombstones for unknown holds. If it asked for their room and got none, no runner's commit could hold it.

**Mend.** In format 9 its proposer chooses. If the lane, the bound and the shares have ample room for all its tombstones, it sets that aside, and says so in the command's conditions. Otherwise it logs the command as before, so nothing new is refused.
The conditions are outside the command, so a copy through another replica is still known for the same.

**What stays.** A settle that really has no room, and a long transaction in a share of which its proposer would first have to claim more. Bounded memory cannot note every name, so a mend must refuse either the settle or other reserves.
The first breaks P50 for a repeated settle. For the second, a counter would have to carry a time until which it takes no new hold, though room has come free. That refuses reserves that fit, and was not built. `TestASettleInAFullShareClosesItsName` is expected to fail.

**Tests.** `TestTheSettlesOfALongTransactionCloseTheirNames`, `TestALongTransactionOfSettlesRunsWhereItsTombstonesHaveNoRoom`, `TestTheTombstonesOfLongTransactionsStayWithinTheBounds`, `sim.TestALongTransactionOfSettlesClosesItsNamesOnEveryReplica`.

**Cost.** Twelve bytes in the log for such a transaction. It counts for its tombstones while it is in flight, so fewer go at once in small bounds.
