# A history remembers where it saw each replica

**How it showed.** A fork was older than [the sixteen terms](452-a-history-remembers-its-terms.md) that a history remembered. A replica that returned fetched the other side's
state over the only copy of a command. And four originals that restarted beside one copy all took their disks for old.

**The cause.** A longer history that could not be checked was believed, from anybody.

**The mend.** Only seven replicas can ever ask, and each about one place.

- A heartbeat says how much of the sender's base is durable. The coordinator names in each extension the replicas whose disks have reached its term. A base keeps the last such term for
  each replica, and the next, however old they are (`paxos/terms.go`). A disk that has not been put back ends in that term or later.
- If it ends in a term that is kept, the marks decide, as before.
- If it ends later, the longer history last saw this replica inside the shorter one. So the shorter must have last seen it in the very same term, and likewise every other replica of which that holds.
  Otherwise they have parted. A replica that took part in a fork was seen there by its own side, and finds that.
- If it ends earlier, the disk is an old one or a copy of it has gone on. A starting replica ignores such peers until they are a majority, which is as safe as a partition. Old disks
  are a minority, so they still catch up by themselves. One whose marker shows that it is not old stops instead, and keeps its folder.
- A replica also stops if it is the one to find that it has parted from a majority.

## What cannot be mended

Let all five folders be copied, and the copies run on for many terms. Let replica A reboot and meet three of them. In one run its cluster had stopped when the copies were made, so A is
just an old disk, and must catch up. In the other it had gone on, and A must not. The copies are the same in both runs, and the copying can have been in any of their `n` terms. To tell
the runs apart they would have to know the mark and the end of each term, which are independent of each other. That takes room in proportion to `n`, against the bound on the disk. A skip list keeps
too few, and a tree of hashes needs the old leaves to make its proofs. `TestAnOriginalThatHasRebootedBesideMostlyCopies` is expected to fail.

A replica is also blind to a fork of which it holds next to nothing: commands that are not in its base yet, or a few extensions in a term in which its side has not yet seen anybody whom the other side has missed since.
It then looks like one that stopped just before it was heard, and that must come back too.

**Tests.** In the simulator, `TestAForkThatIsOlderThanAllTerms` and `TestReplicasThatStartBesideACopyThatIsOlderThanAllTerms` were expected to fail, and now pass. `terms_test.go` has replicas among
copies, and bare majorities and old disks that must come back. Five planted bugs are in `identity.patch`.

**The cost.** A byte in each heartbeat, a byte in some terms, and about twenty in a cover for each replica that is long away. The peers' wire version is 13. Earlier folders and backups are read as they are.
An original that has not rebooted, and whose copy has served for over sixteen terms in its place, now waits to be emptied. Speed was not measured.

**Who found it.** The author of [452](452-a-history-remembers-its-terms.md), who left it as a known issue.
