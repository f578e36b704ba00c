# 9005: Short periods pushed usage out of the books

**Found by** an independent check that followed up the changelog's warning.

**How it showed.** A monthly key spent for eight periods under a plan of one second, and went back. Its books had 500 of 1,000.

**Cause.** Since format 10 shorter periods begin at once, each with a row, and books keep four rows.

| option | what happens |
|---|---|
| Add dropped rows to the one that was cut | A closed row changes, and a job that has seen both invoices twice. |
| Keep one row until the long period ends, as 0.3 did | A move from years to months has no invoice for up to a year. |
| **Periods of up to 12 hours share a row a day,** while a much longer one is aside | A row is listed for at least three days. Each period still has its own allowance. |

**Cost.** After a move from months to hours, rows last a day until the month after next begins. A refund gives back only what the present period has drawn of the allowance.
A key that has had nothing but short periods has a row for each, as P154 says, and its job must keep up.

**Tests.** `TestADailyJobInvoicesAllThatAMonthlyKeySpendsUnderAnyPlans` and `TestShortPeriodsWithinALongOneShareARowADay`. `TestShortPeriodsDoNotPushALongOneOutOfTheBooks` needs a row for each hour, so it now runs in format 10.
