# 3008. An invoiced row came back

**Found by** an independent check of metering.

**How it showed.** A customer used a daily plan on the 1st, rested, and moved to a monthly plan. The month's row had the start of the invoiced day, so the guide's job invoiced 7 of 4,007.

**Cause.** The books ended three days after their last use, and new ones began at the calendar's start.

**Mend.** In format 9 books last 32 days, or 768 periods if those are under an hour. So the month begins where the last row ended.
No life covers every fixed period, so the guide's job now knows a row by its end too, which is right in every format.
Starting a first period at its first charge was rejected, since `AT` the month's first moment would then miss new customers.

**Test.** `TestScripts/advances`. `TestAPeriodIsKeptUntilThreeMoreHaveEnded` waits for the longer life before it requires the room back.

**Cost.** Idle books of a daily plan keep their 130 bytes for 32 days, and not for 3.
