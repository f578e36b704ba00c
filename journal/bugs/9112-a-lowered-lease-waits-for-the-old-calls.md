# A lowered lease waits for the old calls

**Found by** an independent check of accounts. **It is still open,** as K70.

**How it showed.** A lease went from a day to a second, with one abandoned call open. Half of the calls that began 20 to 30 s later still held for a day.

**The cause.** A level has two sums of holds, and a lease needs both. The old end pins one. When the other is less than a lease away, a new call can only join the old.

**What was considered.** None of it was built.

- To cut the old calls down to the new lease would let a running call lapse early, which overspends.
- To keep extending the one free sum frees nothing while traffic goes on.
- A third sum adds 40 bytes to every level, whose price is part of the format. It fails again at a second change.

Holding too long refuses requests, but charges nobody wrongly. An `END` of the old calls ends it at once.

**The test** is `account.TestALoweredLeaseIsInForceForNewCalls`, which is expected to fail.

**Two sums cannot do it.** While the old call is open it needs a sum to itself, since its end is a day away. All calls in the other sum lapse at one moment. Let calls begin all the time. The first must lapse within two leases, and one that began just before that moment must last a lease longer. So they cannot share a sum. Each lowering that meets open calls needs one sum more, so no fixed number is enough, and a lapse would have to visit each call's record. This is an argument, and no mend was built.
