# 9000: Calendars: a record for each length

**Problem.** Three releases running had holes in how books follow a change of calendar: [9003](bugs/9003-plans-in-turn-gave-allowances-again.md) and [9004](bugs/9004-a-slightly-longer-period-cost-an-allowance.md) are the latest.
The test of [5100](5100-changes-of-calendar.md) picked plans at random, from four lengths of which no two are alike.

**The search** is greedy. It has up to eleven calendars of one length, and up to four other lengths from 3% to 350% of that, many on either side of a half, the same, or twice.
At each of 120 moments it tries every order of up to two other plans before each wanted one, and keeps what gives most and ends first. It counts how long before it was due each allowance came.
It runs 200 seeds in about ten seconds. A test demands that format 10 gains over two periods in at least 5 of the first 40.

| option | what happens |
|---|---|
| Look at the periods aside whenever the length changes, and keep a gain with each | *On paper.* A record's length still drifts: 15 turns under 9, and 9 under 5, and 15 is forgotten while it matters. |
| Fixed classes of lengths | *On paper.* Two lengths that differ by 1% can lie in two classes, which is 9004 again. |
| A leaky bucket over all plans | *Sketched.* It gains at most half a period in all, and is the simplest. But it bounds only the total, so one plan gave 1,497 of 1,000 in a period, which P150 forbids. |
| **A record for each exact length** | The most that the search gains in 4,000 seeds is 0.496 of a period. |

With the last, the bound for one length rests on that length's record alone, whatever else is named. "Alike" only chooses what a key finds when it has no such record, so its not being transitive does no harm.

**Lengths are mean lengths.** `DAY` is 24 hours, and `MONTH` 30.44 days. Books still store the longest, and the mean follows from it. With the spare three hours, a move from `86400000` to `DAY` ten hours east would lose its lead-in.

**A fourth length** drops the shortest record, and a length that is shorter than all three is refused, as before. That was safe only while the longer records outlasted the dropped one, so they are now made to.

**Wrong guesses.**

- The first search allowed for a late first draw by subtracting two periods. A greedy spender is never late, so it reported a gain of 0.000, and would have missed a whole period.
- The second search took the first plan that gave a whole allowance, which was seldom one with a lead-in. It missed a planted bug, whose gains were not added up. It now prefers the period that ends first.
- Longer periods first took over what was drawn if they began before the open *row* ended. Since [rows can be shared](bugs/9005-short-periods-pushed-usage-out-of-the-books.md), that charged a period for use from before it began. An old story caught it.

**Size.** The three gains share one number, so the largest books grow from 223 bytes to 225, within their price of 226. With a shared row they could take 227, if all sixteen amounts were over 2^56.
