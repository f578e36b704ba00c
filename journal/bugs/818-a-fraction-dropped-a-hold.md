# 818. A fraction dropped a hold

**How it showed.** Found by a tester, on real processes. A budget of 100 had 60 on hold. After two `INCRBYFLOAT`s of 0.5, settling the hold for nothing left 41, and not 101.

**The cause.** The first made the counter a string, which has no holds. `APPEND` did the same.

**The attempt.** Both were made to answer `WRONGTYPE` while open holds had taken something. A draft learned the holds' sum for that, and its commit expected the same sum.
That worked, and was undone: `outside.TestAShortRound` failed on it. Its model, like the promise that Redis's commands keep Redis's meaning (P23), has those commands succeed on any integer.

**It is open.** One of two promises must give, unless strings can have holds. An amount cannot be given back to "40x", so they cannot. `resp.TestAChangeToACountersTextDoesNotDropItsHolds` is expected to fail.

**The cost.** None, since nothing has changed.
