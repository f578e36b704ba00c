# A lower report just after the response was overcharged

**Found by** an independent check of the mends of the packages.

**How it showed.** A handler reported 500, and then the exact 300 in Express's `finish` or in a background task of Starlette. It paid 500, and `extend` in that task raised. 0.4 charged 300.

**Cause.** The [mend of a request that was refused by the one before](9217-a-customers-request-was-refused-by-the-one-before.md) ended a call before its last byte, once each held meter had a report. It took any report for the last.

**Mend.** That mend is undone, since a wrong charge is worse than a needless refusal. Nothing tells a last report from a running one, and a refund would give back only money, not tokens.

**Cost.** K75 covers every request again, as in 0.4.

**Tests.** In `packages.TestEveryClient`: "a lower report just after the response is what is charged". "a call has ended when its caller has the last byte" is now expected to fail.
