# The check of accounts gave up on records of half a second

**Found** by `TestCheckJudgesARecordOfAccounts`, which began to fail in 5 runs of 43 on crowded cores. With the checker alone put back to before it counted each call's postponement, it failed in none of 50.

**How it showed.** A wrong answer to the busiest customer was called undecided.

**Cause.** To prove an answer wrong, the search tries an outage before every command. Since each call remembers how late it is, orders that place the same outages differently probably no longer meet in one dead end.

**Mend.** The search supposes no outage while every open call ends after the last answer, since no reply could show one. It still does if the customer's terms may have changed after its first request, or if the record has a copy.
The test then failed in 0 runs of 49. Longer records gain nothing, so a wrong answer in one may still be called undecided, which is no pass either.
