# 4105. Pages that disagreed

**Found by** an independent list of every promise. Some had no number, some were weaker in our list than on their pages, and 19 pairs of pages disagreed.

**The mend.** P179 to P194 are new. P1, P10, P21, P36, P59, P69, P77, P86, P96 and P154 now say as much as their pages.
The pages on syncs, pipelines, followers, late reserves, slots, backups and tenants' counts now say what the code does.

**Two entries got an exception that another page already had.** P44 names the stops that prevent a wrong answer. P82 lets a follower get the state, which is its job.
P59, P81, P97, P122 and P140 had got wider exceptions too. Those were taken back, and the cases are known issues.

**Left as they were.**
- `backup` asks port 8380 by default, which is the first replica of `dev`. The runbook always gives it addresses.
- A listing of books that spans a split gets `ERR` over Redis and HTTP, where the same cursor can never succeed.
- P12 excepts a bucket that was asked for tokens, and the page on scripts does not. Which is right was not tried.

**The tests.** `go test ./docs` checks that each test named there exists. **The cost.** None.
