# 576. WATCH missed two writes that change nothing

**How it showed.** By comparing with Redis. An `LTRIM` that kept the whole list, or an `EXPIREAT` that gave a string, hash, list or sorted set the
expiry that it had, let a watcher's transaction run. In Redis it fails. No update was lost, but a client may use such a write to stop its rivals.

**The cause.** Both were left out of their commits, to save the write.

**The mend.** They are written. The same comparison found that `SET k 1 EX 10 EX 20` was refused, which is mended too, and a few lesser differences, which the reference now lists.

**The tests.** `resp.TestAWriteThatChangesNothingFailsATransaction`, with a planted bug in `watching.patch`, and `differential.TestWatchMissesNoWriteThatRedisSees`.

**The cost.** Such a command now rewrites its value. Not measured.

**The attack.** Somebody else read the mend and its tests, and found no fault.
