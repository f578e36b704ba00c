# A history remembers its terms

**How it showed.** Two ways. [A replica that was away during a fork](303-a-fork-was-fetched-over.md) fetched the other side's state over the only copy of some commands. And
[copied folders that had run elsewhere](335-a-join-has-a-place.md), got further and restarted made the originals take their disks for stale.

**The cause.** One: nobody could check that a longer history had passed through a shorter one's end.

**The mend.** An extension's index and origin name the whole history before it, and the origin changes only with the coordinator. So a base keeps its last sixteen *terms*, each a first index
and a hash of the ballot, and so does every cover (`paxos/terms.go`). A frame carries those from where its receiver's base was last heard to end, which is usually one. If the two disagree at the end of the shorter base,
they ignore each other, and one that a majority ignores stops and keeps its folder. A frame that lacks the term in question is dropped, and the next has it. That also protects a running replica whose own folder was never copied.

**What is left.** A fork that is older than the terms. To answer for every earlier base takes room that grows with each election, against the bound on the disk. To disbelieve whoever cannot answer
would be wrong too: two replicas that were long away, and the one current replica that is left, must serve, and they see just what two originals and a copy do. `TestAForkThatIsOlderThanAllTerms` and
`TestReplicasThatStartBesideACopyThatIsOlderThanAllTerms` are expected to fail. The checks by Joins and by lanes stay for that range, and their tests now outlive the terms first.

**Tests.** `sim.TestAForkInALaneThatHasSinceBeenClosed`, `TestReplicasThatStartBesideACopyThatRanFurtherAndRestarted` and `TestACopyThatRunsBesideTheOriginalsIsNotBelieved`. The planted bugs are in `identity.patch`.

**The cost.** About ten bytes in each frame, and about 110 at the end of each cover. A catalog shares those between cuts only if no election lies between them. Older covers and backups are read as having no terms. Speed was not measured.

**The attack.** Two of seven were killed, rebooted or paused for seventeen terms, and came back to make a majority (`TestReplicasThatMissedMoreTermsThanAreRememberedCatchUp`). No sound history was taken for a fork.
Seven processes with `--max-disk 16MiB` changed coordinator 151 times under load. The largest catalog seen had 36 KB of its 320 KiB, and the one that had missed it all caught up.

**Later.** A history now [keeps the terms that each replica will ask about](840-a-history-remembers-where-it-saw-each-replica.md).
