# Two old disks undid a debit

**How it showed.** Three replicas acknowledged a command while two were away. Two of the three rebooted with older copies of their disks, beside the two
that had been away. Those four served without the fifth, and the command was gone.

**The cause.** [A strict start](../134-one-old-disk-undid-a-debit.md) left one unverified disk out of every quorum. The promise is about any minority.

**The mend.** A quorum must be a majority without whichever minority of disks is bad. With `v` verified, `u` unverified and `l` known to be lost among `2f+1`,
up to `f-l` of the unverified may be old. So it takes `v > f`, or `v+u-(f-l) > f`, and the second says that nobody is unaccounted for.
That is the whole rule (`rejoin/headcount.go`), for grants, promises, acceptances and vote logs. A test tries every cluster of up to seven, and finds it both safe and the most that is safe.

- An unverified replica names in each frame those whom it needs: everybody, less those that have told *it* since its start that they are lost. Had the one who counts kept that
  list, a loss that was repaired long ago could excuse an absence beside two disks that were put back later.
- An empty or damaged replica used to be silent. It now says that it has no folder, so that a cold start does not wait for it while it waits for the others.
  A process without a name is heard only at the peer's own address, so that a stray one of another cluster excuses nobody (`peer.TestACallerWithoutANameIsNotHeard`).
  A folder on which `init` was run by mistake is not waited for either (`TestInitOnALostDiskDoesNotHoldUpAColdStart`).
- The first attempt asked that everybody's needs be met. The simulator found a standstill: an old disk answered, found itself stale, and its last word went on needing a replica that was empty.
  Now whoever needs somebody absent is left out, and the rest may still be a quorum.

**Tests.** `sim.TestTwoOldDisksAfterAReboot`, the story `cold-start-with-bad-disks`, `rejoin/headcount_test.go`, and with real processes "two old disks after a power cut" and
"crash everything, then two return empty". The simulator has `badMinorityInAColdStart`, and may now harm a whole minority under strict starts, where it spared one disk. Half of its strict rehearsals
recover by empty disks, with no operator. The planted bugs are in `starting.patch`.
`ballots.pml` holds with two old disks and one extension, and breaks with `ONE_OLD_DISK_ALLOWED_FOR`. With two extensions it had not finished after three minutes. Excusing a lost disk is not modelled.

**Tests that changed.** Those that asked for service from four with two rebooted now ask that four do not answer, and that five do: the stories `strict-start` and `old-disk-is-not-laundered`,
three tests in `paxos/unverified_test.go`, and the fault scenarios in which a fourth returned.

**The cost.** Availability. After a power cut one dead machine keeps the cluster down, until it is replaced by an empty one or the rest are vouched for. So do two reboots at once while one replica is down.
Kills still cost nothing. In return, five that run come up by themselves with two disks lost, which used to need an operator. That trusts the other three: with two lost disks and an old one, which is beyond
the promise, they now serve the old state. A process with an empty folder counts as a lost disk even if the real one is only not mounted. The peers' wire version is 10. Speed was not measured.

**The attack.** That trust was a step back, and [has been withdrawn](600-empty-folders-let-an-old-disk-serve.md): with two disks lost the other three need an operator again.
Under load, clusters of one, three, five and seven came through rolling and full reboots by themselves. A stray empty process with the fifth's id excused nobody.
With the stricter rule, 5,000 fresh strict seeds passed, as did 1,200 hostile ones and 1,000 with losses.
