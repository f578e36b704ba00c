# 3016. Scripts starved on an allowance

**Found by** an independent check of metering.

**How it showed.** Beside 3,000 plain spends a second on a key with no counter, most runs of a script that spent on it got `TRYAGAIN`.

**Cause.** The commit failed on the books, and only a changed key or hold began a contest.

**Mend.** Changed books contest their key. Contests are only advice to proposers, so this holds in every format.

**Test.** `TestSpendsOfAnAllowanceAreContestedThoughTheKeyIsMissing`.

**Cost.** Plain spends wait for such a script, as they do on any other hot key.
