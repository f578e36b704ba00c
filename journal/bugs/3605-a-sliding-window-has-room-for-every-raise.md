# 3605. A sliding window's draw has room for every raise

**Found by** an independent check of metering, as the rest of [3013](3013-windows-refused-what-fitted.md).

**How it showed.** After a hold that was raised in all 16 steps was refunded, another caller's grant counted for too long.

**Cause.** The raises had 30 bytes, and the smallest were merged.

**Mend.** They have 166, which hold any amounts in every step. A record must stay within the 4 KiB that are checked at each read, so a hold of over 16 checks has less for each: 77 bytes at 32 checks, and 30 at 64. There the bug stays.

**Tests.** `TestEveryRaiseGoesBackToItsOwnStep`, and `TestEveryRaiseAmongManyChecksGoesBackToItsOwnStep`, which is expected to fail.

**Cost.** 136 bytes more for each sliding window of an open hold.
