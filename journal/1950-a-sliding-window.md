# 1950: A sliding window

## The problem

A fixed window grants twice its limit around its turn, and a bucket grants its burst on top of a period's refill. Users who promise "no more than n in any minute"
kept a log in a sorted set, by a script, which grows with the limit.

## Options

| | space | most in any one period | refuses what a true log would grant |
|---|---|---|---|
| Two counts, the last period's weighted by its overlap | fits the 33 bytes that every key is counted for | nearly twice the limit, if the last period's grants came at its end | for up to a period, if they came at its start |
| Counts packed into those 33 bytes, as many as the limit's bits allow | the same | the limit | by 1/16 of a period for a limit of 100, but 1/5 for two million |
| **17 counts, one for each sixteenth of the period** | about 215 bytes more are counted; a limit under 128 really takes at most 22 | the limit | by 1/16 of a period |

The first is the usual one, but its worst case is that of the fixed window, so it cannot keep the promise for which people want it. The second has an error that
depends on the limit, which is hard to state. We reasoned about both and built neither. The third is exactly a log in which each grant is dated at the end of its step, in whole numbers,
so a test can hold it between two true logs.

## Rules that were not obvious

- **Every sliding window counts for its largest size,** so a full store goes on serving those that it has.
- **The newest count is the sum less the others.** A charge in the same step then changes one word, and decodes nothing.
- **A close refunds from the step of the hold's first amount on.** A draw has room for one time. Taking the oldest first can only leave a newer count in place of an older one.
- **Every `TH.SLIDE` first took a step of time,** since a shorter period could empty the key. It now leaves the old counts in place if none would remain, which reads the same.
- **`TH.INSPECT` first always ran as a write,** and the random test showed that a reader could then fail somebody's `WATCH`. It now does so only if a count has ended since the last barrier, as for a hold.
- **`check` keeps the least and the most that can count.** Trying each set of ended steps, as it does for holds, would multiply its states.

Adding the op moved the random tests' draws, and one then met a flaw of its own: it listed holds at a time that a `WATCH` had stepped past by a nanosecond. It now uses the key's time.
