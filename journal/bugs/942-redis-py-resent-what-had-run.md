# 942. redis-py resent what had run

**How it showed.** Against a backend that refused one of a pipeline's three `INCR`s with `LOADING`, stock redis-py had five run, and reported three. A tester suspected it after [entry 813](813-go-redis-resent-what-had-run.md).
On real processes it takes a replica that falls behind in the middle of a pipeline. Twelve restarts of an edge under such pipelines did not show it.

**The cause.** redis-py takes `LOADING` for a failed connection, wherever in a pipeline it comes, and by default sends all of it again. It does not do so for `TRYAGAIN` or `CLUSTERDOWN`.

**The mend.** A client that names itself redis-py gets `TRYAGAIN` in its place, unless the refused command is the only one that it sent (`resp/quirks.go`). A lone command or transaction is retried as before.

**The tests.** `resp.TestRedisPyDoesNotResendWhatHasRun`, and `TestRedisPyIsToldOfLoadingOnlyForALoneCommand` with a planted bug in `fronts.patch`.

**The cost.** Such a pipeline is not retried by the library, even if all of it was refused. As in 813, a command that the network delivers all by itself looks like a lone one.

**Redisson** was suspected too. Version 4.8.0 sends again only those commands of a batch that failed, so it needs nothing.
