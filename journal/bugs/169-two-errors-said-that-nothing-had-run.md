# 169. Two errors said that nothing had run

**How it showed.** `TH.PURGE` answered `TRYAGAIN` after it had released holds. A gRPC call got
`RESOURCE_EXHAUSTED` for a new window, and its budget was charged.

**The cause.** Both are made of several commands, and passed on the error of one. gRPC guarded only
`UNAVAILABLE` against that.

**The mend.** A purge that fails once it has begun to remove says `UNKNOWN`. A gRPC call says `UNKNOWN` in
place of any other error if one of its limits may have been charged, also when the user loses a right between
two rounds.

**The test.** `resp.TestAPurgeThatStopsHalfWayDoesNotSayThatItDidNotRun`, and the story
`envoy/testdata/full_store`.

**The cost.** None.

**The attack.** Somebody who did not write the mend read the errors of `FLUSHDB`, the JSON API, and the machine's checks, `TH.ALL`
and `TH.ONCE`. None that a client can bring about follows a charge.

**A second attack.** About a million commands of some 20 kinds went over RESP, HTTP, gRPC and the Go client, each with an effect of its own that was counted afterwards. Processes were
killed, stopped and frozen, links cut one way and reset, and one store was full. Over 500,000 were told that they had not run, and none had. None ran twice.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
