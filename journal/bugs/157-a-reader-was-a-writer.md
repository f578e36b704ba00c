# 157. A reader was a writer

**How it showed.** A read-only user's `MULTI`, `GET`, `EXEC` failed another user's `WATCH` of that key. Its scripts' replies filled the room for client sessions.

**The cause.** A read inside a transaction recorded its time on the key, and that time was the key's version. A call counted as a read only if it was sent as `EVAL_RO`, whatever its rights.

**The mend.** A read leaves no trace on its key, whatever it is a part of, unless it sees something end. A call whose rights allow no write is a read, and loses its session's number.

**The test.** `quota.TestWhatChangesAVersion` and `script.TestAReadersScriptStoresNothing`.

**The cost.** A reader's script that is sent again runs again.

**The attack.** Somebody else sent a reader's commands to watched keys of each kind. `TH.INSPECT` with a rate still failed a bucket's watchers: see [341](341-a-reader-failed-a-buckets-watchers.md). `quota.TestNothingThatAReaderSendsChangesAVersion` now draws such commands at random.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
