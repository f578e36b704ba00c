# A Join has a place

**How it showed.** A cluster's folders were [copied and run elsewhere](251-a-copy-that-ran-elsewhere.md) for a short trial, while the original went on much further.
The original restarted with one of the copies among it. Its replicas took their sound disks for stale.

**The cause.** The copy knew of a later Join from each of their folders, and a replica that starts believed any such, since its disk might be an old one.

**The mend.** If its disk is an old one, its history is a beginning of the true one, so the Join that it has forgotten lies beyond its base. So a base now remembers where each
replica's last Join is, and every frame says so of its receiver's. A Join at a place that the receiver has passed without it is from another history, and
the sender is ignored (`paxos/witness.go`). That covers every copy with a shorter history, and every longer one that was last started before it overtook the original.

**Still open.** A copy that was restarted after it had overtaken. Its last Joins lie beyond the original's base, exactly as after a rollback, and it has forgotten the earlier ones.
To remember them all would take room without bound.

**Tests.** `sim.TestReplicasThatStartBesideACopyWithAShorterHistoryIgnoreIt`. The case that was expected to fail is now part of `TestACopyThatHasRunElsewhereIsNotBelieved`.
The planted bug is in `identity.patch`.

**The cost.** Up to five bytes in each frame, and 7 to 35 in each cover, within format 6. Speed was not measured.

**Later.** [Terms](452-a-history-remembers-its-terms.md) have since mended most of what was left.
