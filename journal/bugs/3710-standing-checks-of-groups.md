# 3710. The standing checks of groups

**The problem.** The simulator's splits had no listings, flushes or changes of voters, and had been seen to fail with only two of the five worst bugs of groups put back. The check from outside never split anything.

**`simulate -plans`** now also

- changes the parent's or a child's voters, so that children are made of retired voters, and first addresses lead to followers or to another group;
- scans, counts and flushes, with each page through any edge;
- checks every edge's map after each turn, and sends some edges the mixed pongs of 0.2;
- starts an edge whose list has a silent successor of a child.

The choice of a page's group has moved from `edge` to `route`, so that is the real code. The loops that ask replicas, and that follow lists of voters, are the simulator's own copies.
It promotes no standby, so the silent successor only stands for one. `-splits` has the same workload as before.
[3101](3101-an-edge-took-a-parent-for-its-child.md) to [3105](3105-two-changes-of-a-plan-left-the-groups-apart.md) are planted bugs, which `sim.TestPlansAndIDsInSplits` must catch.

| what its first runs found | whose fault |
|---|---|
| A scan lacked a child's keys. | [The edge's.](3709-a-scan-ended-at-an-edge-that-had-missed-a-split.md) |
| A child answered a `TH.FORGET` for its parent. | The simulator's. A real replica hangs up when it leaves the cluster that it has served as. |
| An edge missed a change of voters, and then all the old ones became a child. | Nobody's. It refuses every command, and says why. |
| In about one seed of 400, the judge's search gives up. | Those are long runs on slow, lossy links. They count as failures. |

Of the 1,500 seeds from 10,000, nine failed, and none by a wrong answer. In three the search gave up. In six a machine did not become ready, or a step was not taken, within 20 s. Those six are not traced, so `make sim-splits` can fail.

**`test/outside -groups`** does the like on processes, with clients and judges of its own. It takes about ten seconds, so CI runs all of it.

**Checks that had been loosened.**

- The simulator let any replica have half of its cluster's name. Now only one without a usable label may.
- A group that refuses its loaders in a stall is a planted bug again.
- The oracle holds a command's time only to its own group's. A child's oracle does inherit when each key was last used, so a key's time must still go forward across a split. Nothing promises one time for different groups.
- Split seeds keep their 6 KiB more for the catalog, since slots are not scaled down.

**An unsteady test.** `groups.TestAGroupKeepsItsSlotsThroughNewDisksAndRestarts` failed in 2 of 36 runs, with six copies on one busy core. Both times its first `SET` got `UNKNOWN`, before any fault.
That is what an edge answers when [a group is silent for 0.4 s](3713-what-stays-open-with-groups.md). The test now repeats that one write. Other tests of test/groups can meet the same on such a host, so they still run after the other packages.
