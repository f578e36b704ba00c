# 5100: Changes of calendar: lead-ins, and periods of another length

**Problem.** Format 9 had one rule for every change of calendar: the open period runs to its end, and the lead-in after it has no
allowance of its own. That kept a spender from getting one each day by naming one calendar after another. It also meant:

- A zone that moved one hour east made a lead-in of a month less an hour, so a customer had no allowance for that month. A `TH.PLAN SET` that left out `ZONE America/New_York` did the same.
- A plan that turned from monthly to daily compared the month's use with the day's allowance until the month ended.
- Books remembered every move to shorter periods in a fixed room, by joining two when that was full. About ten moves carried use into a period that it was not in.

## The lead-in

| option | what happens |
|---|---|
| No allowance (format 9) | One hour east costs a month. |
| A share of the allowance | Exact, but an invoice shows 998 of 1,000 for a moved zone, and an allowance of 1 rounds to nothing. |
| A whole one if it is most of a period | A spender with many calendars gets one every 16 days, for ever. |
| The same, but never twice running | Two in 47 days, for ever. |
| **The same, with the time gained added up** | At most half an allowance is gained, however long it goes on. |

The sum is one byte, in 256ths of a period, rounded against the key. So it takes 127 moves of one hour east before one of them costs a month.
A lead-in without an allowance pays the sum back, but never below zero: that would be fairer, and harder to predict.

## Another length

Periods that are at most half as long, or at least twice as long, begin at once. Those in between count as another calendar of the
same length, so that `DAY` and `86400000`, or a month and thirty days, never give two allowances side by side.

The period that a key leaves is set aside, with its end and what was drawn. What is drawn later, before that end, is added to it.
A key that comes back goes on there. So each length gives its allowance once in each of its periods, whatever is named in between.

Wrong guesses, all found on paper:

- **Close the row at every change.** Gateways that disagree on a plan for a second would then push the month's row out of the books, before it was invoiced. A row is now cut only if it began before the shorter period did, so at most once in each.
- **Set aside only the longer period,** as format 9 did. A key could then go from a day to a month and on to a day in the next zone, and get a fresh allowance each hour.
- **Let the row keep the later of two ends** when a week becomes a month. The next month's lead-in then counted as time gained, and after five such months the key lost one.

Two periods can be aside, one for each length. A third drops the shortest. That is safe only if the key cannot return to that length, so a
move to periods shorter than all three is refused, with the time at which the first of them stops mattering. Going to and fro among three lengths is never refused.

| for the fourth length | cost |
|---|---|
| Join two (format 9) | Use counts in the wrong period. |
| Forget one | Four plans give allowances without end. |
| Stay on the present periods | A daily allowance is compared with a week's use, in silence. |
| **Refuse** | An admin who shortens one plan three times in a row stops its keys for up to two of the third length's periods, or until the plan is set back. |

**Size.** Books are priced at 226 bytes at most, as before. With periods of up to a year the largest take 223. The two new bytes are written only when they are not zero.

**Tests.** `TestNoChangesOfCalendarGainAllowances` has a greedy spender choose among 112 plans for 3,000 days. It fails within the first seeds if the gains are not added up.
`tallyhouse check` still follows no change of calendar.
