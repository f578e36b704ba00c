# 760. A hash gave away a script's source

**How it showed.** Found by attacking the mend of [572](572-a-script-was-known-only-where-it-was-loaded.md). Any user who knew a script's hash could read it through the native protocol. Redis would only let it run the script.

**The cause.** An edge needs the source to call a script, and the frame with which it asks was answered for everybody.

**The mend.** Each copy in the cache remembers who sent the source. The frame is answered for an admin of every key, and for a user who may act for a sender.
Calling a script puts a copy on the caller's shelf, but does not make it a sender. Nor does what an edge has fetched with its own rights have one.

**The tests.** `edge.TestAScriptsHashDoesNotGiveAwayItsSource` and `TestAnEdgeDoesNotGiveAwayASourceThatItHasFetched`, with three planted bugs in `library.patch`.

**The cost.** An edge gives `NOSCRIPT` for a script that was loaded elsewhere by a user for whom it may not act, until it is loaded through that edge or one of the same user. No format has changed. Speed was not measured.
