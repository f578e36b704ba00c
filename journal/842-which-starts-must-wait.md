# Which starts must wait

A strict start keeps some connected majorities from answering. This checks [the proof](134-one-old-disk-undid-a-debit.md) for each of them. A wait is justified only if the replicas
that run would see exactly the same in another run, in which any answer undoes a command. In those other runs A, B and C acknowledge it while D and E are cut off.

| who runs | the other run |
|---|---|
| C has rebooted, D and E have not | C's disk was put back, and A and B are slow. |
| The same, but D and E were serving with C until it went | They were cut off when it fell silent to them. It went on with A and B, and its disk was put back to that moment. |
| The same, and C had stopped in good order, and told them how far it had got | It was started again, with its marker, beside A and B alone. Then as above. |
| Four, of which B and C or more have rebooted | Both disks were put back, and A is slow. |
| Four, of which A's folder is empty, and C has rebooted | C's disk was put back, and B is slow. |
| Five, of which A and B have empty or unreadable folders, and C has rebooted | C's disk was put back. The two volumes are not mounted yet, and hold the command. |
| Five, of which A and B are known to have old disks, and C has rebooted | So has C, but nobody who runs remembers better. |
| C had started without its volume, and has it again with no reboot | **There is none.** Its marker shows that the disk is current. |

**The last now serves.** It waited only so that `vouch` could accept a copy, which [it no longer does](bugs/841-a-copy-was-vouched-for-beside-new-machines.md). `sim.TestABareMajorityServesOnceAVolumeIsMounted` shows it.

The first five other runs have at most two bad disks. The next two have three, so they lie outside what is promised for a minority, and one could choose to serve. That [was tried](bugs/600-empty-folders-let-an-old-disk-serve.md),
and undid a command. A replica with an old disk must not vote, whatever else is wrong, and one mistake can cause all three faults: a wrong table of mounts, or a restore of every volume. So these wait too, for one `vouch`.

C could spare D and E the second and third waits, by promising never to serve without one of them. But then A, B and C would have to wait if D and E failed, with no reboot at all. That only moves the wait to a majority that answers today.

`rejoin/headcount_test.go` tries every count of verified, unverified, lost and absent replicas in clusters of up to seven, and finds that the rule serves wherever no such other run exists.
