# 149. One byte skipped every Envoy limit

**How it showed.** A visitor who was over its limit sent a header with one byte that is not UTF-8, or 55 KB in
a header that five descriptors copy. Envoy admitted 100 of 100 such requests.

**The cause.** Envoy copies a header's bytes into a protobuf string as they are. Our decoder insisted on
UTF-8, and our transport on 256 KiB. Either failed the call, and Envoy by default admits a request whose call
fails.

**The mend.** The strings of a request are read as bytes, and a value that is not text stays out of metrics'
labels. A request may have 4 MiB. One that still cannot be judged, for its size, its number of limits or lack
of memory, gets `OVER_LIMIT` and no error. Large calls may use only three quarters of their user's buffers,
and hold their request only until it is decoded, so they cannot fail the ordinary ones.

**The test.** `envoy.TestAnyValueIsCountedUnderItsOwnKey`, `TestWhatIsTooLargeToJudgeIsRefused`, and with real
Envoy `examples.TestNothingThatAVisitorSendsFailsEnvoysCall`.

**The cost.** While memory is short, a call of over about 2 KiB is refused where Envoy's failure mode used to
decide. Speed was not measured.

**A trap on the way.** The first mend widened the connection's window along with each call's. With 200 visitors
whose calls had 2 MB each, Envoy then queued 10,000 frames and closed the connection, which failed nearly every
call. The connection's window is 1 MiB again (`rpc.TestTheConnectionsWindowHoldsAFloodOfLargeCallsBack`). That
flood still makes a third of the calls outlast a timeout of 2 s on four shared cores; with 275 KB each, none did.

**The attack.** Somebody who did not write the mend went through every error that a call can get. A huge number of hits on an account
in debt still failed it ([360](360-a-full-store-lifted-bans.md)). Floods are [a known issue](363-what-is-left-at-the-front-ends.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
