# Calls lapsed before their lease

**Found by** an independent check of accounts, and for restores by one that followed up its leads.

**How it showed.** After a lease went from 4 s to 5 s, a new call lapsed in 1.3 s. Its money was granted again, and a balance with no overdraft reached -1,000. After `restore --rewind=1s`, a call with a lease of 10 s lapsed in 1.5 s, with no change of terms.

**The cause.** A customer's calls share two ends. With both in use, a new call took the later, however near. That is a lease away only if the two lie a lease apart, and a new lease or a restore put the next multiple close to an old end.

The model of accounts had the same rule, since the reference described it. So every reply agreed.

**The mend,** in format 11. A new end is opened only at least a lease from the other. If the multiple is nearer, the call joins the other end if that is over a lease away, and otherwise ends a lease after it. Without a change or a restore, the ends are what they were.

**What it costs.** Ends are no longer always multiples of the lease. And a raised lease is not in force at once: while two old ends are in use, a new call gets at least the old lease. To give it more would take a third sum in every level.

**The test** is `account.TestACallLastsItsLease`. It knows only the promised shortest and longest life, and nothing of ends. The old rule is planted as "a call that takes the last end, however near". One reply in the story `calls` has changed.
