# 4800. The lives that a script sets are moved by its delay

**Found by** an independent check of the Redis side, as the rest of [3607](3607-a-script-may-use-a-key-whose-life-it-began.md).

**How it showed.** A script set a lock for 5,000 ms and read `TIME`. Its replica paused for 75 ms, and the lock began with 4,925.

**Cause.** A commit that has used the time takes effect at its draft's, and its lives counted from there.

**Mend.** In format 9 such a commit carries the lengths of its lives. If it is over 30 ms old, the machine adds its age to those of keys, reserves and ids.
A script that has also seen or named a key's end must not be treated so: a life worked out from `PTTL` would grow at each run, and a `PXAT` would be untrue. Its commit fails from 30 ms on, and it runs again.

**What stays.** That second kind is still accepted late once it insists, in its third run. Otherwise a script that takes over 30 ms, or runs at a distant replica, could never succeed (P35). `TestALifeThatCannotBeMovedIsWholeThoughItsScriptInsists` is expected to fail.

**Tests.** `TestALifeIsWholeThoughItsScriptUsesTheKeyAgain`, `TestALifeThatCannotBeMovedIsDraftedAgain`, `TestAllThatATransactionMakesLivesItsWholeLife`.
`TestACommitIsItsCommandOrNothing` compares as before, with the commit's mark taken off. It also gives the marked one to a twin, where only ends may differ, and only by the delay.

**Cost.** No byte in a commit. A script of the second kind runs up to three times on a replica that is 30 ms slow. A life that a script works out from `TIME` ends later than it meant by the delay, as one that a client works out does.
