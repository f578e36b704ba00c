# 818. A fraction dropped a hold

**How it showed.** Found by a tester, on real processes. A budget of 100 had 60 on hold. After two `INCRBYFLOAT`s of 0.5, settling the hold for nothing left 41, and not 101.

**The cause.** The first made the counter a string, which has no holds. `APPEND` did the same.

**The mend.** Both get `WRONGTYPE` if the result is no integer, and open holds have taken something. A draft did not know that, so its summary of the holds now has their sum. A commit that has asked expects the same sum, under a new flag.

**Tests.** `resp.TestAChangeToACountersTextDoesNotDropItsHolds` and `quota.TestAHoldThatADraftDidNotSeeIsNotDropped`, each with a planted bug in `scripts.patch`.

**The cost.** A commit that turns a counter into a string has one more expectation, which earlier builds cannot read. A `SET` of other text still replaces the counter, holds and all, as `DEL` does; the reference now says so.
