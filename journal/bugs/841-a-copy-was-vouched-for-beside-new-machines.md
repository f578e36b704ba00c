# A copy was vouched for beside new machines

**How it showed.** Two machines were replaced by empty ones, so `vouch` [accepted a copy](600-empty-folders-let-an-old-disk-serve.md) of a third's folder. The two old machines came back, and
served with the copy's original, without what the others had acknowledged.

**The cause.** The copy was accepted because its original had nobody left to serve with. An empty folder cannot show that. The operator had only been asked whether the folder was an old one, and it was not.

**The mend.** `vouch` refuses a copy whatever the others say. The way on for an honest move was there already: the operator sees to it that the original has lost its marker, and starts the
moved replica once with `--strict-start=false`. [Entry 770](770-lost-disks-turned-up-again.md)'s mend served only the exception, and is deleted.

A folder's home now includes the address of the machine's first network card. A clone of a virtual machine has the same machine id and often no serial number, but it needs an address of its own.

## What cannot be mended

Let D and E be down, and C be killed. In one run C's machine reboots, and the operator vouches for it. In the other C is cloned with everything that a program can read, and the operator vouches for the clone.
A, B and whichever C they meet see the same in both, so if `vouch` is ever to work, they serve in both. Now let A, B and the clone stop, and the original start with D and E. Those three have heard nothing
since C was killed. They see just what they would if A and B had been destroyed, and are then a connected majority that has only been killed, which must answer. So a perfect clone defeats either `vouch` or that promise.
`TestTheOriginalOfAPerfectCloneThatWasVouchedFor` is expected to fail.

**Tests.** `sim.TestACopyIsVouchedForBesideReplacementsOfMachinesThatReturn`, which was expected to fail, with a planted bug in `starting.patch`. With real processes, `server.TestACopiedFolderCannotBeVouchedFor`.
`disk.TestOnlyTheFirstCardsOwnAddressNamesAMachine` has files in place of the kernel's. No real clone was tried.

**Tests that changed.** Three required that the copy be accepted beside lost disks. They now require a refusal, and then service by the other way, or by the originals.

**The cost.** A moved folder in a bare majority needs a restart with a flag, where it needed two empty folders. So does one whose machine has been given another network card. A start without the volume no longer counts as a reboot.

**Who found it.** The author of [770](770-lost-disks-turned-up-again.md), who left it as a known issue.
