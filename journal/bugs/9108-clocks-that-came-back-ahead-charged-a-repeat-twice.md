# Clocks that came back ahead charged a repeat twice

**Found by** an independent check that followed up suspected losses. The documents had it as an assumption.

**How it showed.** Three replicas rebooted with their clocks an hour ahead. A repeat of a charge, 0.7 s after its first try, was charged again, and a hold of ten minutes was gone.

**The cause.** After a reboot only the calendar can measure the stop, and receipts and calls ended by it.

**The mend,** in format 11. They count only [the time of service](../9106-leases-count-the-time-of-service.md), so it no longer matters how long the stop seems.

**What is left.** Periods, days and promotions are dates, and follow the calendar. So do keys, with their ids and holds, whose lives are promised to end on time: an hour's stop and an hour's error look alike. Ids of `TH.ONCE` could be given the time of service too, if that promise were dropped for them. That has not been built.

**The test** is `quota.TestAnOutageUsesUpNoLeaseAndNoReceipt`.
