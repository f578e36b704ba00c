# 3607. A script may use a key whose life it has begun

**Found by** an independent check of the Redis side, as the rest of [3015](3015-a-lock-lost-a-pause.md).

**How it showed.** The usual limiter's script (`SET .. PX NX`, `INCR`, `PTTL`) lost the length of a pause from its key's life.

**Cause.** Any later use of the key tied the commit to its draft's time, though only `EXPIRETIME` can tell that time.

**Mend.** Only that does now. A `TTL` of a life that the command began is the whole life at any time. A `SET` or an `EXPIRE` whose condition fails begins none.
A lead is closed with it: a new life that ended with the old one was committed as timeless and absolute. It now counts as a use of the time.

**Tests.** `TestALifeIsWholeThoughItsScriptUsesTheKeyAgain`. One row of `TestOnlyACommitThatUsedTheTimeFailsAtABarrier` required such a commit to fail. It now requires that only if the `SET` is skipped.

**What stays.** A script that reads `TIME`, charges a limit or uses an id takes effect at its draft's time, and its lives count from there. To run it again after 30 ms was rejected in 3015. Lives that count from a later time than the script was told would need a second time in each commit, and were not built. `TestALifeIsWholeThoughItsScriptReadsTheTime` is expected to fail.

**Cost.** None is known.
