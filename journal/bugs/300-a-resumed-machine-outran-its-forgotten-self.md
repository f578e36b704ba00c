# 300. A resumed machine outran its forgotten self

**How it showed.** In the simulator, a replica was resumed from a snapshot with its clocks where they had been, as a virtual machine's are.
It took twelve commands before its links came back. It then acknowledged them all, though the others had another batch in the first one's
place, and an acknowledged `INCRBY` read as nil through it. It never noticed.

**The cause.** [Entry 231](231-a-machine-resumed-from-a-snapshot.md) compared counts of syncs and of batches, and only in heartbeats.
A process raises both counts by itself. That entry's test let the clocks jump, so that the process took its peers for dead and proposed little.

**The mend.** Every frame carries a memento, which is checked before the rest of it is used (`paxos/rewound.go`). It says how far the
receiver has known the *sender* to have got. The receiver can learn that only from the sender, so the first frame from a peer that remembers
more stops it, whatever it has done meanwhile. The memento also has the position and checksum of the last batch in the receiver's lane,
for a process that sent something and ended before its next heartbeat.

**The test.** `TestAResumedMachineThatOutrunsItsForgottenSelfStillRejoins`, with a planted bug for each half. The simulator's snapshots now keep their clocks.

**The cost.** About 15 bytes in each frame, and a CRC of each batch where it is parsed. Not measured.

**What is left.** A peer that has restarted since remembers only the counts and the batch. A peer that was away since the snapshot remembers
nothing, and may take the resumed process's batch for the real one. We considered naming batches by checksum in votes and extensions. If the
coordinator held the wrong batch, every sound replica would then refuse it, and two such peers could still choose it, as entry 231 proves.
So that stays under the README's known issue.

**The attack.** A false alarm would cost a sound folder, and the simulator would have taken it for an ordinary rebuild. It now fails on one, and a planted bug shows that.
Several replicas do stop at once if all five machines are resumed from snapshots of different moments. The last one keeps its folder, nothing is erased, and nobody
answers (`TestMachinesThatAreAllResumedFromSnapshotsEraseNothing`). The runbook says what to do then.
