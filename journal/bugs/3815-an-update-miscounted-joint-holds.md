# 3815. An update miscounted joint holds

**Who found it.** An independent check of the mend of [3808](3808-a-second-load-applies-only-the-changes.md), which had caused it. No release had it.

**How it showed.** A replica that had applied only the changes answered wrongly, in two ways.

1. It granted money that was on hold. A purge had changed the hold's record and not that counter, whose only other hold had lapsed.
2. It held an amount twice, on a key so long that the record has only its digest. No digest could have shown that.

**The causes.**

1. The changed hold was taken out, and the sweep then ended the set. So the hold had none to return to.
2. Such a hold finds its key by the key's books. Those had been taken out first, so the hold was not.

The property test had no purges and no long keys.

**The mend.** Holds that are about to lapse leave with the changed one, and the set keeps its generation. All joint holds are released before any id goes.
An update now also ends with an audit: every counter must have what the records of its holds say. If not, the state is loaded. So a further mistake of this kind costs time, and no answer.

**The tests.** `quota.TestAnUpdateCountsEachHoldOnce`, which met each way within 1,500 seeds, and `TestAnUpdateFailsIfACounterDisagreesWithTheRecordsOfItsHolds`.

**The cost.** One more walk through the table, as for the sweep. That was not measured at full size.
