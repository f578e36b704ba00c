# 3202. Another group erased a damaged voter

**Who found it.** An independent check of the core's leads.

**How it showed.** A voter with one bad bit in its label heard a split's child at one of its first addresses. It formatted the last copy of its group, and followed the child. An empty disk did the same beside a healthy group.

**The cause.** A blank replica took the roster with the highest epoch from whoever answered, of whichever cluster.

**The mend.** It first chooses a cluster, in `replica/blank.go`, and then hears no other.

- A folder without a usable label takes its name from its saved state.
- One with no name takes a cluster whose roster has its address. If it holds a log, it must have dialled that cluster itself ([3238](3238-old-voters-erased-a-lone-replica.md)).
- It follows any other only after its own has had 0.3 s to answer. If it holds a log, it never does, and asks to be emptied.

**The test.** `sim.TestAFolderWithADamagedLabelIsNotGivenToAnotherCluster` and `TestANewDiskPrefersTheClusterInWhichItVotes`.

**The cost.** An empty follower of a cluster that has changed its voters begins 0.3 s later. A retired voter that has lost both its label and its saved state waits for an operator.
