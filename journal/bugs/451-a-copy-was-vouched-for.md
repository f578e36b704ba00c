# A copy was vouched for, and its original served too

**How it showed.** A folder was copied to another machine and vouched for there. It served with two peers. The original still matched its marker,
and served with the other two, without what the first three had acknowledged.

**The cause.** The two groups exchange nothing, so one of them must be refused from what it knows itself. The original sees a plain kill, which must cost nothing. The copy was never asked.

**The mend.** A label records the folder's *home*: when its lock file was made, the machine's id, and the drive's serial number. It is set by `init` and whenever the replica has joined.
`vouch` refuses a folder that is elsewhere. Such a folder still joins as any does, with three others or with all five, and then the original hears of it. Only `vouch` looks at the home, so a false alarm costs no more than that command.

**What is left.** A clone in which all three are the same is the original after a reboot, as far as any program on it can tell. `TestTheOriginalOfAPerfectCloneThatWasVouchedFor` is expected to fail.
A boot id is no help, since an honest reboot changes it too. Nor are network addresses, which change with every new container.

**Tests.** `sim.TestTheOriginalOfACopyThatWasVouchedFor`, `disk.TestAFolderKeepsItsHomeAndACopyHasAnother` and `server.TestACopiedFolderCannotBeVouchedFor`. The planted bug is in `starting.patch`.

**The cost.** If a bare majority is left and one of them has been moved, the other two must be started, on empty folders if need be. Eight bytes at the end of the label, which earlier builds take for damage.

**The attack.** A folder keeps its home when it is renamed, linked to or bind-mounted. It was refused when its files were newly put behind an overlay file system, which hides the drive. Once two empty folders no longer let the rest serve, a moved folder had no way on, so `vouch` [now accepts it beside them](600-empty-folders-let-an-old-disk-serve.md).
