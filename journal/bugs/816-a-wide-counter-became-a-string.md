# 816. A wide counter became a string

**How it showed.** Found by a tester, on real processes. After `GETEX` with an expiry, a counter past 64 bits answered `TH.ADD` with `WRONGTYPE` for good. `RENAME` did the same.

**The cause.** Those commands read a value as text and put it back, and only text that fits in 64 bits is put as a counter.

**The mend.** Putting back a wide counter's own text changes only its expiry. `RENAME` refuses it with `WRONGTYPE`, since no op can set such a value.

**The test.** `resp.TestACounterPast64BitsStaysOne`, with a planted bug in `scripts.patch`.

**The cost.** Such a counter cannot be renamed. Reading a string in a script looks its key up once more in the draft, which was not measured.
