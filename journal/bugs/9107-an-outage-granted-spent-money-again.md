# An outage granted spent money again

**Found by** an independent check that followed up suspected losses.

**How it showed.** A call held all of a customer's 1,000, with a lease of 3 s. The majority was down for 9 s, and the call's end waited in its client. When service returned, another gateway was granted the same 1,000 first. The balance was -1,000, with no overdraft.

**The cause.** A lease ran on while nobody could renew it.

**The mend,** in format 11. Leases count only the time in which the group serves. [9106](../9106-leases-count-the-time-of-service.md) has the choices and the costs.

**What is left.** An outage still uses up to four seconds of a lease, which is K71. A gateway that alone is cut off loses its lease, as it must: the store cannot tell it from one that has died.

**Tests:** `quota.TestAnOutageUsesUpNoLeaseAndNoReceipt`, and `account.TestACallLastsItsLease`, which now has outages. `TestARewoundAccountGoesOnAndReopensNoPeriod` now passes barriers for the 40 s in which its receipt is to end. The judge's change has `accountcheck.TestAnOutageExplainsALateLapseAndNoEarlyOne`.

**A later attempt at K71** let a long outage count for nothing: once the agreed clock is two seconds old, the time of service goes back to it, and the idle time is rounded down. These are calls with a lease of a second that lapsed in an outage of a minute, of 1,000 with different phases:

| | today | the attempt |
|---|---|---|
| no barrier passes in the outage | 550 | 0 |
| the barrier that was on its way passes after it, as is usual | 1,000 | 450 |

It was not kept. It gave a new wrong answer: a call lapsed while the clock stood still and commands were served, time went back, and a new call got the same end. The old call's `END` then released the new one's hold.

Nor can any rule bring the use to nothing. An outage that falls between two barriers leaves the same log as a gateway that is silent. A call must lapse within two leases in that silence, and two sums leave some calls only one. To add four seconds to every lease would break that promise in each run, for the sake of a rare one.
