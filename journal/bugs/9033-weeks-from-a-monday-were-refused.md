# 9033: Weeks from a Monday were refused

**Found by** an independent check of the release's mends. [9105](9105-a-date-in-seconds-was-taken-for-1970.md) caused it.

**How it showed.** `TH.ACCOUNT SET c every 604800000 from 345600000` worked in 0.4, and got `ERR`.

**Cause.** Of the times before 1980, only those of the first day were let through. But the first Monday of 1970 is the natural start for weeks.

**Mend.** Whole minutes within the first seven days pass. As a date in seconds such a number would lie before March 1989, so no billing date in seconds is among them.

**Cost.** A length of under a week that is given as `from` by mistake is not caught.

**Test.** The story `periods`.
