# A date in seconds was taken for 1970

**Found by** an independent check that used accounts as a provider would, and by one that followed up leads.

**How it showed.** A gift whose `expires_ms` was 30 days, a date in seconds or 0 was "applied", gave nothing, and used up its id for 35 days. `accounts set acme from 20270315` moved the billing day to the 1st, at 05:37:50. With the correction, 3,000 of a monthly 1,000 were granted.

**The cause.** Any number from 0 on was a date.

**The mends.**

- In format 11, a promotion whose date has passed gets `ERR`, and its id stays free. A repeat of one that was applied is still answered with 0. That also catches a wrong year.
- A `from` may rightly lie in the past, so only one before 1980 is refused. Every front end and the Go client check that before they send, in any format. A time of day in whole minutes passes, since `every 86400000 from 18000000` is a natural way to turn at five. No date in seconds is that small, and none without dashes is a whole minute.

**What it costs.** A program that names a day of January 1970 on purpose must name a later year. [9033](9033-weeks-from-a-monday-were-refused.md) has since let the first week pass again.

**The test** is the story `periods`.
