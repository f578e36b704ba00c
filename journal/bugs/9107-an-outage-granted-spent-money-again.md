# An outage granted spent money again

**Found by** an independent check that followed up suspected losses.

**How it showed.** A call held all of a customer's 1,000, with a lease of 3 s. The majority was down for 9 s, and the call's end waited in its client. When service returned, another gateway was granted the same 1,000 first. The balance was -1,000, with no overdraft.

**The cause.** A lease ran on while nobody could renew it.

**The mend,** in format 11. Leases count only the time in which the group serves. [9106](../9106-leases-count-the-time-of-service.md) has the choices and the costs.

**What is left.** An outage still uses up to four seconds of a lease, which is K71. A gateway that alone is cut off loses its lease, as it must: the store cannot tell it from one that has died.

**Tests:** `quota.TestAnOutageUsesUpNoLeaseAndNoReceipt`, and `account.TestACallLastsItsLease`, which now has outages. `TestARewoundAccountGoesOnAndReopensNoPeriod` now passes barriers for the 40 s in which its receipt is to end. The judge's change has `accountcheck.TestAnOutageExplainsALateLapseAndNoEarlyOne`.
