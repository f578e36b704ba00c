# 1154. One broken link hid an empty folder

**How it showed.** Found by a tester, on real processes, and then shown by the simulator. It is the case of [1071](1071-rebooted-clocks-did-not-wait-for-an-empty-folder.md), with the link cut between the empty folder and one early machine. An hour of keys ended.

**The cause.** Only a replica that heard of the empty folder waited for it. The one that did not believed the rebooted clocks after two seconds, and as the coordinator it stamped the first barrier with their time.

**The mend.** The wait no longer depends on hearing anything. A replica that has a disk, has heard no anchor and misses a machine waits until two seconds after its Join (`awaitSilentClocks` in `replica/verify.go`). By then the silent machine speaks, and those that hear it pass its time on.

**The test.** `sim.TestAnAnchorWithoutAFolderIsAwaitedThoughOneLinkIsBroken` fails without the mend, and its bug is planted in `clocks.patch`.

**The cost.** A majority that has rebooted, and starts without one of the machines, serves up to two seconds later. No format or protocol changes.

**Since then** this wait has been [taken out](1044-waiting-machines-kept-no-time.md), and another mend covers the case.
