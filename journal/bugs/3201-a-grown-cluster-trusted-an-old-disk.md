# 3201. A grown cluster trusted an old disk

**Who found it.** An independent check of changes of members.

**How it showed.** One voter was grown to three. It came back after a reboot on a copy of its disk, and served with one other replica that had missed 100 debits. Those were undone, and the sound replica exited.

**The cause.** A lone replica is never called unverified. A start replayed the lone epoch, and carried "not unverified" over the Stop as "verified".

**The mend.** `rejoin.Replica.Proven` says whether there is evidence. Only that passes a Stop, or is written to the marker. See [3230](../3230-what-follows-from-a-seat.md).

**The test.** `sim.TestTheFirstVoterOfAGrownClusterDoubtsItsDiskAfterAReboot`.

**The cost.** After a reboot that voter waits as any other does.
