# 861. A command took its neighbour's date

**How it showed.** In a stall of 0.7 s, a `TH.ONCE` was sent 450 ms after its id had ended, on a connection where an older write was waiting. It got the old reply, and charged nothing.
In a stall of 1.1 s, an `INCRBY` with a deadline of a second was refused after 60 ms. Found by a tester, on real processes.

**The cause.** Commands that wait for each other are sent as one, and that had the date and the deadline of the oldest.

**The mend.** Since [860](860-an-id-outlived-its-end.md) each try is dated as it is read, and keeps that date in a transaction. The deadline is still the oldest's, since none may be sent after its own.
But if they are refused, and only some have expired, those leave (`Gate.Trim`) and the rest go again, still as one. To send them one by one would take a round trip each, just when a stall has left a backlog.
To keep commands of different ages apart would do the same on every hot key.

**Tests.** `resp.TestACommandKeepsItsDeadlineBesideAnOlderOne` and `order.TestATrimmedTicketStandsForExactlyTheRest`, with three planted bugs in `repeats.patch`.
One of those was real: in the first attempt, a transaction that was left with one part answered with an array. The tester's script showed it.

**The cost.** Eight bytes for each add that is combined, until it is answered. In a long stall a command can be submitted again once for each older one that it went with.
In an overload all are still refused together, since to send them again would feed it. Speed was not measured.
