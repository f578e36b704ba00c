# A machine resumed from a snapshot

**How it showed.** It was suspected from reading. The simulator is deterministic, so a second world that stops earlier holds a snapshot of every process, and one can be moved across. It came back as a member, filled a position of its lane a second time, and applied its new batch where the others had applied the old.

**The cause.** Peers' memory of a replica's progress was checked only before its Join. The marker is no help, since it is in the snapshot too.

**The mend.** A member checks each heartbeat. If the peer knows of a sync or a batch of this incarnation that it does not, it stops, and rebuilds its folder from the others. We first only distrusted the folder. The test failed all the same, because the log still held the wrong batch.

**Tests.** `TestAMachineThatIsResumedFromASnapshotRejoins` and `TestAMemberStopsIfAPeerRemembersMoreOfIt`.

**Cost.** A comparison for each heartbeat, and a rebuild for such a machine.

**What is left.** Let D and E be cut off, and C be snapshotted. In one run C is only paused. In the other A, B and C acknowledge a command, and C is resumed from the snapshot. If C now meets only D and E, the runs are the same to all three. They must answer in the first, since a pause is a fault that a majority has to survive, and must not in the second. Only the hypervisor can tell them apart. `TestASnapshotThatNobodyRemembers` shows it, and the README lists it.

**The attack.** The resumed process may propose before it hears a heartbeat, and so catch up with both counts of its forgotten self. That gave wrong answers, which [entry 300](300-a-resumed-machine-outran-its-forgotten-self.md) mends.

**Later.** A replica [now asks the hypervisor](454-the-hypervisor-knows-of-a-snapshot.md), where it can.
