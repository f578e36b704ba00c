# 162. WATCH missed writes

**How it showed.** Transactions that guarded a balance with a watched key lost updates. `EXEC` ran after a `SET` and back, a `DECR` and an `INCR`, an add that was undone, and a lock that was made and deleted.

**The cause.** A version was a digest of the value, and the time of the last write. But writes can share a time, blind adds record none, and old times are forgotten.

**The mend.** `WATCH` is now a command of the state machine. It gives the key a new time and a mark, which every change removes and checkpoints keep. A random mark would have made every key count for eight bytes more; this one is a bit beside a time that stands still. Opaque values keep their time for good instead, since marking one would save it again. A missing key is marked in a record that lasts a minute. Where that has no room, its absence is proved by the agreed clock. `EXEC`'s commit expects the version. No hash is shown to clients any more.

**The test.** `quota.TestAVersionNeverComesBack`, `quota.TestWhatChangesAVersion`, `script.TestAnExecDependsOnItsVersionsUntilItCommits`, `sim.TestWatchSeeds`, and a clerk of the fault suite. The tests of commuting and of cleanup now draw `WATCH` too.

**The cost.** A watched key that is missing takes a key's room for a minute. Without that room, any barrier between `WATCH` and `EXEC` fails the transaction. An opaque value takes 8 bytes more on the disk. There are two new kinds of op, and entries have a new bit; older entries read as before. Speed was not measured.

**The attack.** Somebody else put `FLUSHDB`, `RENAME`, expiry, a returning hold and keys that came and went between `WATCH` and `EXEC` on a real cluster, and each failed the transaction. Reading the code showed one removal that a watcher could miss: see [341](341-a-reader-failed-a-buckets-watchers.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
