# The hypervisor knows of a snapshot

**How it showed.** [A machine that is resumed from a snapshot](231-a-machine-resumed-from-a-snapshot.md) served with the two peers that had been away since, and undid a command. Only the hypervisor can tell that from a pause.

**The signs.**

| | |
|---|---|
| A calendar that leaps against the steady clock | It comes only when the time service next steps it, too late. And a step of all clocks would then stop a cluster with one replica down. |
| The generation id of ACPI | Linux keeps it for its random numbers, and does not show it. An event for it would come after the process has run. |
| The marker, or the boot id | They are in the snapshot. |
| **The generation counter in `/dev/vmclock0`** | The hypervisor changes it before the guest runs, and not for a pause or a migration. It is a word in mapped memory. |

**The mend.** A replica looks at that word in each turn, and again before it logs or sends anything, so it never fills a position of its lane a second time. If it has changed, the replica drops its marker and starts again
unverified, which [is safe for any minority](450-two-old-disks-undid-a-debit.md). Markers are named by the generation too, for a process that was not running in the snapshot.

**What is left.** Machines without that device, where entry 231's proof stands. `TestASnapshotThatNobodyRemembers` is still expected to fail. If all five are resumed from different moments, four disks or five are old,
and whatever was acknowledged after the last snapshot is on none. Any answer could undo it, so the cluster stays down until an operator chooses.

**Tests.** `sim.TestASnapshotThatOnlyTheHypervisorRemembers`, `TestMachinesThatAreAllResumedFromWhereTheyStoppedGoOn`, and `marker.TestAMarkerDoesNotOutlastASnapshot`, in which a file stands in for the device. No real hypervisor was tried. The planted bugs are in `starting.patch`.

**The cost.** Three loads from memory in each turn. A resumption counts as a reboot even if nothing was forgotten, and so does the first restart after it. Speed was not measured.

**The attack.** Somebody who had not written this read it, and checked that the runbook gets the device past the supplied unit's `PrivateDevices`. They had no hypervisor either.
