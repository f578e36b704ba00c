# Loaders of ids are refused

**How it showed.** 150 `redis-cli --pipe` sent 40,000 `TH.ONCE` each to an edge on four busy cores. Of those, 59% were refused as held up, and 16% before
[472](472-a-short-pause-charged-twice.md). Thirty loaders with 100,000 each had no error. Each figure is from one run.

**The cause.** Together the sockets held more than five seconds' work. An id's record is kept for five seconds after its end, so a try that is older cannot be told from a repeat.

**Why it is open.** Any longer time costs room for every id, and is passed by more loaders. Smaller sockets would only move the wait to the
client's side, where the store cannot see it, and a repeat would then charge twice. A refusal is the safe answer.

**Test.** `quota.TestANewIDFromDeepInALoadersBacklogRuns` is expected to fail.
