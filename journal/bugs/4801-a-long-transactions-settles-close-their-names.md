# 4801. The settles of a long transaction close their names

**Found by** an independent check of the core, as the rest of [3606](3606-a-pipelines-settles-closed-no-name.md).

**How it showed.** A transaction had 129 settles, of which one found no hold. Its reserve came later and opened, though the store was nearly empty.

**Cause.** Such a transaction never left tombstones for unknown holds. If it asked for their room and got none, no runner's commit could hold it.

**Mend.** In format 9 its proposer chooses. If the lane, the bound and the shares have ample room for all its tombstones, it sets that aside, and says so in the command's conditions. Otherwise it logs the command as before, so nothing new is refused.
The conditions are outside the command, so a copy through another replica is still known for the same.

**What stays.** A settle that really has no room, and a long transaction in a share of which its proposer would first have to claim more. `TestASettleInAFullShareClosesItsName` is expected to fail.
The long rounds of `test/outside -secure` meet the first in their full share, in about one group of 3,000, and fail. Bounded memory cannot note every name, so a whole mend must refuse either the settle or other reserves.

| design | what stands in its way |
|---|---|
| Let tombstones use the whole margin. Built and run. | A full share of 256 KiB then took 50 and not 16. After that the names stayed open as before, and a spend under a plan got `OOM`, which it had not. |
| Answer `OOM` to the settle. Not built. | The name stays just as open. A caller who charges a lapsed hold by hand after a reply of 0, or has other writes in that transaction, loses the charge. |
| Mark the key. Not built. | A missing key has no record to mark, and that was the plainest case in those rounds. |
| Refuse all reserves of the share for ten seconds. Not built. | It could be right. But the settle's reply would have to wait until every proposer knew, and reserves that fit would be refused. |

**Tests.** `TestTheSettlesOfALongTransactionCloseTheirNames`, `TestALongTransactionOfSettlesRunsWhereItsTombstonesHaveNoRoom`, `TestTheTombstonesOfLongTransactionsStayWithinTheBounds`, `sim.TestALongTransactionOfSettlesClosesItsNamesOnEveryReplica`.

**Cost.** Twelve bytes in the log for such a transaction. It counts for its tombstones while it is in flight, so fewer go at once in small bounds.
