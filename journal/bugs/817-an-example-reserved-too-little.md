# 817. An example reserved too little

**How it showed.** Found by a tester, on real processes. With `max_tokens` of -1,000 and a prompt of 1,000 words, the Python example reserved nothing, and left an empty account at -2,000.

**The cause.** It did not check its input.

**The mend.** It answers 400 to a limit that is negative, or no integer.

**The test.** `examples.TestExamples/redis-py`, which fails without the mend.

**The cost.** None.
