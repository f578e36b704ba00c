# Lost disks turned up again

**How it showed.** Two replicas started without their volumes, and said that their disks were lost. So `vouch` [accepted a copy](600-empty-folders-let-an-old-disk-serve.md) of a third's folder,
which served with the last two. Then the volumes were mounted, with no reboot. Those two and the copy's original served without what the others had acknowledged.

**The cause.** The copy is accepted because its original has nobody left to serve with. But a replica that called its disk lost kept its marker, so the disk
passed for verified when it came back. The same held after a read error, and after an old copy had been mounted by mistake.

**The mend.** Under a strict start, such a replica first changes its marker so that no disk matches it. The marker still shows an older disk to be old.
The disk that comes back is unverified, and so needs the replicas that know better.

**What is left.** If the empty folders are on new machines, a majority of the first ones has heard nothing, and cannot tell this from a plain kill.
Refusing the copy would leave an honest move with no way on. `TestACopyIsVouchedForBesideReplacementsOfMachinesThatReturn` is expected to fail.

**Tests.** `sim.TestACopyIsVouchedForBesideDisksThatTurnUpAgain`. The planted bugs are in `starting.patch`.

**The cost.** Availability. A start without the volume, or with one that cannot be read, counts as a reboot. That matters only if fewer than three others have stayed up and one is missing. No format changes. Speed was not measured.

**Later.** `vouch` [no longer accepts the copy](841-a-copy-was-vouched-for-beside-new-machines.md), and this mend has gone with its cost.
