# The middlewares' examples held no money

**Found by** an independent check that played a new user.

**How it showed.** With either README's middleware, a customer with an allowance of 20,000 and no overdraft was served 60 times of 60, to a balance of -64,000.

**Cause.** Both examples held `tokens` and no `cost`. A request is judged only by its nonzero amounts, and an end is charged past any limit. No test ran the examples. The Go guide's had the same fault.

**Mend.** All three hold `cost`, and the READMEs' examples are now tests, on real uvicorn and Express. We did not make the packages hold money that the caller has not named: a customer who is billed afterwards has none, and would be refused.

**Cost.** None. Whoever copied an example must change it.

**Tests.** `test_readme.py` and `readme.test.mts`, in `packages.TestPython` and `TestNode`.
