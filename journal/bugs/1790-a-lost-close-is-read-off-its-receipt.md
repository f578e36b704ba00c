# 1790. A lost close is read off its receipt

**How it showed.** Seed 1051 of the simulator ended undecided: `check` gave up on a storm of metered calls with 124 commands, of which 11 were lost.

**The store was right.** By hand, one order explains every balance. It has six lost commands in a row, three of them closes. The search tries runs of up to five first, and then any. Each order of lost holds leaves a bucket and its draws a little different, so its memory of dead ends spares it none of those orders.

**The options.**

- More patience, or fewer lost commands in the trial. The first gains one more command for ten times the time, and the second weakens the trial. Neither was tried.
- Use what the recording already says. A repeat of a close gets the first one's reply, and the trial's audit repeats every close. The model threw that away: a lost close left a receipt that any reply would fit.

**The choice** is the second, as for `TH.ONCE`. If no receipt of a name can have ended before the last reply, a lost close takes the reply of an answered one with the same words. It then fits in one place. Seed 1051 passes with its storm unchanged.

This is also stricter. A receipt that showed a balance which never was used to pass if the first reply was lost. It is now a violation, and one of `check`'s stories.

**What is left.** Lost holds have no receipt, so a long run of those alone can still leave a recording undecided.
