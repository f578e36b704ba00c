# A fork ended in a panic

**How it showed.** After [entry 134](../134-one-old-disk-undid-a-debit.md)'s fork, replicas panicked at every start. A fork is still possible with strict start off, after a mistaken `vouch`, or with two old disks.

**The cause.** The learner asserted that a chosen extension continues its base, and that a barrier covers all that the fast path has applied. Reading the rest of `paxos` and `rejoin` found three more ways, none with an assertion: an extension that picks from a settled batch met a nil slot in the learner, an adopted tail did the same in the coordinator, and a pick beyond a batch's end ran off its commands. An extension in a closed lane stalled for ever. The assertions that remain are on a replica's own proposals, on a lane's order, which its callers check, and on changes of standing, each behind a test of the standing.

**The mend.** `paxos/fork.go` checks a chosen extension before anything is changed. A contradiction ends the replica with an error that says what differed. It leaves a file `forked`, and starts again only when that is removed. Otherwise a supervisor would restart it until the others' logs had moved on, and it would then fetch their state over its own. Acceptors and candidates pass over such extensions.

**Tests.** `TestAnExtensionOfAnotherHistoryStopsTheReplica` and its neighbours; `TestAForkEndsInNoPanic`, which forks forty random clusters; `TestAReplicaThatMeetsAForkKeepsItsFolderUntilAnOperatorDecides`.

**Cost.** One more pass over each extension's parts; not measured.

**What is left.** It is the replica with the shorter history that notices, and that may be the sound one.

**The attack.** If the other side's logs no longer reached back to its base, it saw no contradiction, and fetched their state. [Entry 303](303-a-fork-was-fetched-over.md) mends most of that. No false stop then showed in 5,000 seeds, 2,000 of them strict.
