# 3900. Reports that an edge leaves have one keeper at a time

**Found by** an independent check of the mends of reports. All three came with [3309](3309-a-killed-edge-forgot-its-reports.md).

| how it showed | the cause |
|---|---|
| An edge started while the last was stopping. Of 20 reports none was charged or counted. | A process looked for left files once, and took over one pair as its own. |
| An operator charged the logged sums by hand after a roll back, and the next upgrade charged them again. | Nothing said when the files ceased to be an edge's and became the operator's. |
| Another store of the same name paid for 20 reports. | With groups, a store was known only by a hash of its name. |

**The mend.** Each process has files of its own, and looks four times a second for those that nobody has locked. Whoever unlinks the file of items has them, be that an edge or the operator, whose line in the log now names it.
For an operator who forgets that, files lapse an hour after their process ended. They are then counted, and logged only if that process could not log them. So a sum that was in doubt at a stop is no longer logged twice either.

A sum names the clusters that its edge had heard, and goes to a store that has one of them. An edge that has heard none, or sees its groups only through other edges, goes by its `--replicas` as before.
A running edge leaves another store's files alone, since containers can share both `/dev/shm` and an address.

| option | why not |
|---|---|
| The next edge waits for the last one's lock | Its port would be closed for six seconds, and a neighbour's lock never ends. |
| Put the store in the files' name | An edge that starts in the outage does not know its store, and the hour could pass before it does. |
| Log no sums that are left | A pod that is replaced takes its files along, and the log is then the only record. |

**The tests** are `TestAnEdgeTakesOverFromOneThatEndsAfterItsStart`, `TestReportsThatWereLeftLongAgoAreCountedAndLoggedOnce`, `TestLeftReportsGoOnlyToAStoreWithAGroupOfTheirs`, `TestARunningEdgeLeavesAnotherStoresReportsToTheirOwn` and `leftover.TestWorkIsTakenOnce`.
The first and third cases hold on real processes. The second charges by hand and upgrades within seconds, so it holds only once its operator deletes the named file, as the guide now says.

**The cost** is a listing of one folder four times a second, which is not measured. Reports of an edge that stays away for over an hour must be charged by hand. An edge that is killed in the milliseconds in which it takes reports over has the rest counted, without their keys.
