# Three faults of edited rules and shadow rules that are still open

**Found by** an independent check of the clients and connectors, by a model that had not written the code. Each has a test that is expected to fail, in `carry_spread_test.go`. None of the mends below has been built.

**K110. A carried count lasts two periods in a sliding window.** The raise dates the old hits at the visitor's first call since the edit. With 16 s, a visitor was kept out for 31 s.
Judging the new key under a limit that is lowered by the old count needs no raise. But now that hits go to both keys, the difference seems smaller while a charge is on its way, and a burst would pass the limit. So the raise needs a date, which is a new argument of the sliding window, under a format.

**K111. Removing a narrower rule forgets its count.** A rule reads the records of wider rules, and nothing tells a wider one of a narrower that has gone.
Noting every narrower shape in the wider record does not fit: a record has four places, and one rule may have hundreds of exceptions. An edge could note just the shapes that a reload removes, which would leave out an edit that comes with a restart.

**K112. Refusals that refused nobody.** A shadow rule's check, and a raise that loses its race, are ordinary checks to the store, so it raises `limited` or `refused`. They need a flag that says "this cannot refuse", under a format, and the edge must send it only once that is in force.

**Later,** [K110](9414-a-carried-count-lasted-two-periods.md) was mended with no new format, and so were [K111 at a reload](9415-a-removed-rule-forgot-its-count.md), for a while, and [the raise's part of K112](9417-an-edit-raised-events-of-no-refusal.md).
