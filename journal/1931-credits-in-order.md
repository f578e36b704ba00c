# 1931: Credits in order, and books that close

## One check

Allowances, credits, overdrafts and "up to n" could have been four commands. They are one check, `SPEND`, whose keys are ordinary debits with flags.
So conflicts, prefixes, slots, holds and drafts needed no new case, and one pass divides the amount before the checks are judged. A kind of op of its own would have needed a case wherever a budget has one.

The overdraft is on the last key only. On a middle key it would be drawn last but refunded before the keys behind it, so a hold would have to record two amounts for that key.

## When an allowance pays

| option | |
|---|---|
| At the hold | A refund or a lapse must then find its period. A month's figures are not final until its last hold ends, which may be a week later. |
| **At the close** | Chosen. The hold takes the counter below zero, and lapses as any hold does. A period is final at the first barrier after its end. |

So a call that is open at midnight is paid by the new period. And room must tell a debt from what is only held, or a debt of 30 would cost 30 of every later allowance.
A draft kept only the number of a counter's holds, so it now keeps their sum too, and a commit expects that sum.

## The export

`TH.BOOKS` is a listing. It goes by the agreed clock, before which no command can run, so a closed row is the same on every replica, and the pages may come from any.
Top spenders are found by reading it all. An index would cost every charge a move in a heap, for a question that is asked once a day.

Five replicas took 8,000 commands a second of calls on 100,000 customers, with periods of 5 s, and two were killed in turn. Eighteen exports ran meanwhile. No row came twice, none of
56,639 closed rows changed, and their 152,747,485 units from credit were exactly what the counters had lost. On that busy machine `TH.TOP` took about a second for some 350,000 records.

## What it costs

`BenchmarkSpend`, on 200,000 customers and one shared AMD core: a `TH.ALL` of two debits 0.83 µs, a `SPEND` on two credits 1.1, on an allowance 1.4, and on a promotion that has gone, an allowance and prepaid credit 2.4.
Fetching the books with the keys of a whole group of commands then took those last two from 1.46 to 1.09, and from 2.22 to 1.95, as medians of five. A `TH.ALL` without a `SPEND` took 1.21 µs before and 1.13 after, as medians of eight runs that spread over 0.85 to 1.49.

## Testing

The first `workloads/plans.json` drew on a user's allowance, then a team's, then the organisation's credit. `check` gave up on it after 83 s, with no fault. Most calls only see the shared key
and leave it as it was, so we think that the search tried their orders across teams. The workload now keeps a `SPEND` within one customer, and the reference of `bench` names the limit.
