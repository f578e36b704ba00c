# A default that was longer than the limit

**How it showed.** With `--max-id-life 10m`, a request with an `Idempotency-Key` and no `Idempotency-TTL-Ms` got 400.

**The cause.** The front end asked for its default of an hour, and the replica refused that as it would a client's choice.

**The mend.** The refusal names the limit, and is certain. If the request set no time, the front end sends it
once more with that limit. So an edge needs no flag that could disagree with the replicas'.

**Test.** `server.TestAnIdempotencyKeyWithoutATimeFitsALowLimit`.

**The cost.** Under such a limit, one more round trip to a replica for each of those requests. Not measured.
