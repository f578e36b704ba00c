# 900. Lowered bounds were passed

**How it showed.** After a crash under load, a replica with a far lower `--max-disk` [borrowed a larger log](663-a-peers-old-batches-filled-a-lowered-log.md), and its folder grew past the bound.
And an extension from under the old bounds was [applied whole](273-a-lowered-bound-wedged-a-replica-after-a-crash.md), whatever memory its changes took.

Found by a reviewer's attack, in the simulator.

**The cause.** Such commands may be chosen, so they cannot be dropped. To free any log they must be written twice, and no cut can fall inside an extension. So they need room that the new bounds do not have.
A replica can pass the bound, hang, or stop. It used to do the first.

**The mend.** It stops, and says to start with the old bounds, take a backup and lower them again (`replica/lowered.go`). The borrowing is gone. It stops if:

- the unsettled batches take over a quarter of the log, and it is at its start with a log beyond the bound, or has had no room to vote for a while;
- an extension may change more than there is memory for;
- a group of the log, or the unsettled batches, would not fit in the memory that is unused during a replay. Such a group's checksum is read in pieces first, so that a rotten length is still repaired.

Among equal bounds none of these can happen, since the lanes are capped far lower. Two other ways past the memory for changes turned up on the way, by reading:

- A replay saved only between groups, and one group can hold many extensions. It now saves between those too.
- [A large replica's lane](795-a-large-replica-filled-a-small-ones-log.md) was narrowed in bytes, but not in what it may add. It now goes by the least bounds that have its smallest peer's room.

**The tests.** `sim.TestAFolderThatHasShrunkToALoweredBoundStaysWithinIt` and `TestCommandsFromBeforeACrashKeepToALoweredBound` used to be expected to fail. The second, and the two tests of
entries 273 and 663, now accept the refusal, do as it says, and require service under the lowered bound with no command lost. `TestALargeReplicaKeepsToASmallOnesMemoryForChanges`, `replica.TestALaneMayAddNoMoreThanItsSmallestPeerHasRoomFor`
and `wal.TestAReplayTellsALargeGroupFromADamagedOne` are new. `replica.TestNoBoundsRefuseTheLogThatTheyWrote` checks that the old bounds always start. The planted bugs are in `saving.patch`. No test has a replica refuse for the memory of its batches. The four tests have since been [made strict again](1110-strict-tests-had-been-loosened.md).

**The cost.** A start that used to go through by passing a bound now needs an operator. An extension is weighed at the most that it could change, so one that would have fitted may be refused. A replay [no longer does that](961-a-replay-refused-what-would-have-fitted.md).
While the bounds differ, every replica refuses the commands that are [too large for the smallest](661-a-lane-passed-its-part-by-its-last-command.md). No format changed. Speed was not measured.
