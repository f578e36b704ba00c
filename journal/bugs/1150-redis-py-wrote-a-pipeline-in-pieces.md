# 1150. redis-py wrote a pipeline in pieces

**How it showed.** Suspected by a tester, from the library's code, and shown with stock redis-py against a backend that refuses one command with `LOADING`. With a pause between its writes, a pipeline of a long `SET` and an `INCR` had three commands run, and reported two. It was not seen on real processes.

**The cause.** [Entry 942](942-redis-py-resent-what-had-run.md) left `LOADING` to a command that came by itself. But redis-py writes a pipeline of over 6,000 bytes in pieces, and a piece can be one command.
If the server is quicker than the next write, the first or the last piece looks like a lone command. The library then sends the whole pipeline again.

**The mend.** Nothing is guessed from how commands arrive. Only a connection's first command for the backend gets `LOADING`, so none has run before it. The connection then ends, as the library would end it anyway, so none runs after it (`resp/quirks.go`).

**The tests.** `resp.TestRedisPyDoesNotResendAPipelineThatCameInPieces`, and `TestRedisPyIsToldOfLoadingOnlyForALoneCommand`, which has two more planted bugs. That one had asked for `LOADING` in just this case. Both fail without the mend.

**The cost.** On a connection that has been used, a lone command that a lagging replica refuses now raises `TRYAGAIN`, where the library tried again by itself. After a restart all connections are new, so there it still does.
