# 3700. A group's restore asks the others

**The problem.** A backup knows nothing of what came later. A restored group could so [own its child's keys](3107-a-restored-parent-owned-its-childs-keys.md), and its scripts could [spend by an old plan](3106-a-restored-group-spent-by-an-old-plan.md) until an edge had repaired it.
`--beside` avoided the first, but only for an operator who thought of it.

**The options.** Only the last was built.

| | why not |
|---|---|
| The child keeps calling its parent's addresses. | It comes too late for the first commands, and not at all if it is down or cut off. |
| Edges hold scripts back while the plans differ. | Plans can differ for good, as beside a full group. Scripts that use no plan would then stop too. Nor would it help an edge of 0.2. |
| `restore` asks the running groups over HTTP. | Each replica's restore must give the same state, and could get another answer. |
| `restore` refuses a group's backup without `--beside` or `--whole-store`. | Chosen. |

`--beside` now takes a new backup of any running group. Its plans replace the restored group's, and a child keeps its slots. No plan can be changed while a group is down, so those plans are the present ones.
Their hash is part of the new cluster's name, so replicas that were given different plans do not join. Before, they would have formed one cluster and then differed.

**A second bug,** from a lead of an independent check of the mends. `--beside` took any store's child for a backup from before a first split. It now compares the secret by which entries are placed. That outlasts a restore, where the cluster's name does not.

**What stays.** A backup from before a cluster's first split is that of a plain cluster, byte for byte. To refuse it would be to refuse every restore of every cluster, and a flag that everybody must give says nothing.
An operator can also leave a child out of `--beside`. Either way it takes an edge whose list lacks the child too.
A promoted standby needs no `--beside`, since the other groups may be down as well. If it lacks a change of a plan, scripts use the old one until the repair.

**The tests.** `groups.TestAGroupIsRestoredOnlyWithTheSplitsAndPlansOfThoseThatRunOn`, `TestAChildIsRestoredBesideItsParent`, `TestAParentIsRestoredFromBeforeItsSplitBesideItsChild`.

**The cost.** Scripts that restore groups need a flag, as do the first cases of other bugs that restore one. To restore one group first takes a backup of another.
