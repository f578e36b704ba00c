# A repeat was refused as its id ended

**How it showed.** With no fault at all, a `TH.ONCE` that came within about 25 ms of its id's end got `TRYAGAIN`. [The check from outside](../430-a-check-from-outside.md)
counted that against P36 and P42. Worse, a true repeat from just before the end could be refused so, and its retry then charged again.

**The cause.** Since [472](472-a-short-pause-charged-twice.md) nearly every try has some doubt, and one whose id ended within its doubt was refused.

**The mend.** Such a try is a repeat, if it certainly came less than 50 ms after the end. A try that certainly came after the end still runs anew, however soon.
Only a doubt that reaches from the id's life to beyond those 50 ms is refused, and that takes a pause or a backlog.

**Test.** `quota.TestATryOfDoubtfulDateIsRefusedOnlyIfThatMatters`, with a planted bug in `repeats.patch`. The check from outside no longer excuses these refusals.

**The cost.** An id that is used anew within about 25 ms of its end, and at most 50, can get the first reply, or the error for another command.
The same log now gives another state, so replicas with and without this must not be mixed. Speed was not measured.

**The attack.** Somebody else read every use of a try's two dates, and found no double charge, and no repeat later than 50 ms after the end. But whether a new use within those
runs depends on the way that it takes, which breaks P95. It is a known issue now, shown by `quota.TestAnIDEndsAtOneMomentWhereverItIsAsked`. The choice is only between that, a refusal and a double charge.

**Later.** [860](860-an-id-outlived-its-end.md) took the doubt away, and the 50 ms with it.
