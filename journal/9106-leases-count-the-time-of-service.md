# Leases count the time of service

**The problem.** A call lapsed during an outage, in which nobody could renew or end it, and its money was granted again. Clocks that were ahead after a reboot did the same, and ended receipts too. To the state machine both are one thing: the agreed clock leaps.

Each replica frees a record when it likes, once the agreed clock has passed its end. So whatever postpones an end must be agreed, be saved, and be known to the sweeper and to the merge. Only the last option was built. The others were given up on paper.

| option | why not |
|---|---|
| Rewrite all open calls and receipts at the barrier | It stops the machine for a walk through millions of records just as service returns, and lists changes that no admission has counted. |
| Keep only the customer's sums, and let the calls' records go | An end could not release its hold, and a renewal would be refused by its own. |
| Let nothing lapse until a lease after the gap | The old calls then pin both sums, and new calls need a third. The sweeper does not know a customer's lease either. |
| Tell a gap from the count of barriers, in each customer | Conflicts bring extra barriers, which hide a gap. |
| **Count ends in a time that leaves gaps out** | One number, saved beside the agreed clock. No record is touched. |

**How long a move is a gap.** Barriers come every second, plus their round trips. At 1.25 s, clusters that span continents would be idle after every barrier. At 3 s, an outage would use up most of a short lease. It is 2 s.

**Commands can come before the barrier.** After an outage the first `BEGIN` of another gateway may do so, and it is the dangerous one. So a command counts no further than 2 s past the agreed clock. But a barrier from before the outage may then pass and let the time of service leap by up to 2 s. A receipt that is made meanwhile gets that much more. A call cannot, since both ends may be in use. So one that could fall short of its lease gets `TRYAGAIN` until the barrier. With the default lease that is at most one in thirty, for those moments.

**Idle time is rounded up to seconds.** The judge of histories must explain late lapses by outages that it cannot see, and can only try a few lengths. Rounding down let the time leap by a second more, which a lease of 3 s would often not survive. Rounding up lets it go back, by less than the shortest lease, so no end is used twice. A call's record can then look open though its hold has lapsed. So a call is now open only if every level's sums have it, and a lower level drops the ends that its customer lacks. That also covers the activation, where format 10 may have let a call lapse at a time that 11 does not count.

**A wrong guess.** The mend passed its tests, and both cases on real processes still failed. They stop the cluster within its first second, before any barrier has set the agreed clock. To make all commands wait for that barrier changed the course of every simulated run, for the sake of accounts alone. Now the first customer asks for a barrier, which comes within a round trip.

**The judge's first version gave up** on one customer in twelve rounds of long outages. A lost `END IFOPEN` had run after one, among other lost commands, and every length was tried before each of those. Now only a lost command on an open call supposes an outage, and only in the seconds in which that shows, until the last search, which leaves nothing out.

**What it costs.** After an outage or a restore, abandoned calls hold their money for the rest of their leases. Replicas whose barriers are over 2 s apart keep calls and receipts up to twice as long. The judge now accepts a lapse that is late by whole seconds, and still none that is early. That a lapse is not late without an outage is left to the model's tests, which are exact.

**Speed.** On a crowded machine, three alternate runs of `BenchmarkReplay/accounts` took 2,107, 2,056 and 1,800 ns a command in 0.4, and 2,490, 2,222 and 1,695 with all of 0.5's mends of accounts. The steps that did not change varied as much, so that shows only that the cost is not large.
