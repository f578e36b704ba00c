# The judge of accounts accepts a call that lapses late

**Found by** its own test, "a call that lapses late", once [leases counted only the time of service](9107-an-outage-granted-spent-money-again.md). It was K113, until [10600](10600-the-judge-knows-when-a-group-served.md).

**The cause.** A lease now stands still whenever the agreed clock does for over two seconds. Commands that commute are answered meanwhile, so no record shows exactly when that was. The judge therefore lets an outage precede any command, and can no longer find a hold that never comes back.

The old case is truly legal now: it has two silent seconds. The test that replaces it has a customer who is answered at once for ten seconds, and is expected to fail.

**A mend to try.** Allow a postponement only across a stretch in which the whole record, and not just one customer's, has a lost, refused or slow command, or none. That needs a long run of the fault suite first, since a false alarm there looks like a wrong answer.
