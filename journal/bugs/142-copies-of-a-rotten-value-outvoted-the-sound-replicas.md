# 142. Copies of a rotten value outvoted the sound replicas

**How it showed.** One bit of a counter flipped in one replica's memory, and the next write saved the wrong value. A minority of
other disks was then replaced, and they fetched that chunk. At the next checkpoint the copies were a majority, and the sound replicas
erased themselves. With no second fault, a backup from that replica held the wrong value, and verified. And when no digest had a
majority, nothing was even logged.

**The cause.** Every digest counted as an independent vote, though a fetched state is only a copy. A backup's digest was compared
with nobody's. Digests were compared only at checkpoints, which in a quiet cluster are hours apart.

**The mend.**

- A fetched state is marked in its catalog, and is no witness until it has matched most witnesses. The silent count as witnesses who may disagree.
- A replica that is outvoted gives up its state, and no longer its folder. It and its copies may be a majority, whose votes must not go.
- Without a verdict, whoever sees a difference logs it and stops answering, and asks for checkpoints until there is one.
- A backup ends only when most witnesses, or else a majority and everybody in reach, show its digest.
- Each machine sums a checksum of what it writes, and beacons carry that. If two sums drift apart, a checkpoint is taken at once. So
  the fault is usually gone before any disk is replaced.

**What no vote can mend.** Of three replicas, let one rot and another lose its disk before that is seen. Then two witnesses are
left, one right and one wrong, and nothing tells them apart. They stop, and [an operator decides](../../docs/operating/runbook.md#replicas-differ).
What a replica keeps in memory [has since got checks](490-a-flipped-bit-was-answered-from.md), so this is left for faults in what is on its way.

**The test.** `internal/lab/sim/divergence_test.go` has seven, with five planted bugs. Every run of the simulator now fails if sums
differ, or a state is disputed, when no memory has failed.

**The cost.** One CRC for each value that is written. A backup waits for most replicas' merges, and they all hurry as only the one that
was asked used to, so its load is now on every replica. Neither was measured apart. A dispute stops service that used to go on, perhaps
wrongly. Beacons and the catalog changed their format.

**The attack.** Somebody who had not written this found two holes. [Three outvoted replicas gave up commands that the sound ones lacked](301-an-outvoted-majority-gave-up-the-only-copy.md),
and [a later checkpoint vouched for a wrong backup](302-a-later-checkpoint-vouched-for-a-wrong-backup.md). Real processes in a full store, with hostile clients and
140 faults, gave over a hundred backups, and no digests differed.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
