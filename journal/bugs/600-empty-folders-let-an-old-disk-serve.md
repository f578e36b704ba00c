# Empty folders let an old disk serve

**How it showed.** Three replicas acknowledged a command while two were away. After a power cut one of the three came back with an old disk, and the other two
without their volumes mounted. All five ran, and served the state from before the command. Before [entry 450](450-two-old-disks-undid-a-debit.md) they had waited.

**The cause.** Disks that said that they were lost used up the whole allowance for bad ones, so the remaining three were trusted in full. But an empty folder
need not be a lost disk. Here it hid the only copies of the command, and would have been formatted next.

**The mend.** Both rules now hold (`rejoin/headcount.go`). A quorum that relies on an unverified disk needs everybody who is not known to be lost, and is one more than a majority.
So no start serves where either rule waited. `vouch` accepts a moved folder once a whole minority says that it is lost, since the original then has nobody else to serve with. The log names the `lost`.

**Tests.** `sim.TestVolumesThatAreNotMountedDoNotLetAnOldDiskUndoACommand`, with three, five and seven replicas, and the exhaustive test of `headcount.go`. Half of the simulator's strict rehearsals now require
the survivors to wait beside empty disks, and its operator vouches only when a whole minority is lost. The planted bugs are in `starting.patch`.

**Tests that changed.** Those that asked for service beside a whole minority of empty disks now ask for none, and then vouch: the story `cold-start-with-bad-disks`, two tests of founders, both tests of a copy that
is vouched for, the scenarios "crash everything, then two return empty" and "two old disks after a power cut", and the episode `two-old-disks`. `TestReachedByHoldsWhicheverUnverifiedClaimIsFalse` is back.

**The cost.** Availability. After a reboot with two of five disks lost or found old, or one of three, the rest wait for one `tallyhouse vouch`, as they did before entry 450. No format changes. Speed was not measured.

**The attack.** On real processes, two volumes were mounted late, with and without a `vouch`, and three folders were put behind an overlay file system. The runbook led on each time, and nothing was lost.
In the simulator, accepting a moved folder [did lose a command](770-lost-disks-turned-up-again.md). `TestAColdStartBesideTwoEmptyDisksNeedsNoOperator` shows the cost, and is expected to fail.
