# A raised limit locked its user out

**How it showed.** A user had taken 5 of 10 tokens a day. The limit was raised to 1,000 a day, and she was refused
for 11 hours. A window that went from 1,000 a day to 10 a second refused for the rest of the day.

**The cause.** A bucket stored only when it would be full. Twelve hours are 5 tokens at the old rate, and 500 at the new.
A window took a new period only with a charge, and none was granted.

**The mend.** A bucket also stores what a token is worth, and a debt is carried to a new rate as tokens.
Buckets and windows adopt a command's rate before they judge it, so a refusal does too. A look changes nothing.
`CL.THROTTLE` carries the time over, as redis-cell does, and so does a bucket from an older backup until its next charge.

The checker no longer takes a refusal to change nothing, on a key that is given several rates.

**Test.** `quota.TestACountCarriesOverToANewRate`. The planted bugs are in `rates.patch`.

**The cost.** A bucket takes 8 bytes more in memory and 7 in a checkpoint, which the bounds had counted for every key already.
A take does one more division. Speed was not measured.

**The attack.** Somebody else lowered limits, mixed two rates on a key, and made `TH.ALL` fail. That found [570](570-a-lowered-limit-locked-its-user-out.md) and [571](571-checks-that-failed-still-changed-a-period.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
