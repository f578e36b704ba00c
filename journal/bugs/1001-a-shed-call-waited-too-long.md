# 1001. A shed call waited too long

**How it showed.** Found by a tester's reading of [863](863-a-shed-call-was-refused-unread.md), and then run. If the request of a connection's last shed call never came, the call failed after ten seconds.
Before 863 it got `OVER_LIMIT` at once. Envoy admits a request whose call fails, or is not answered in time.

**The cause.** Only its request or the next call ended that wait.

**The mend.** It now also ends after a quarter of the call's timeout, or a second if that is less, and the call is refused unread. The read from the socket has that deadline, so there is no timer for each call (`rpc/input.go`).

**Tests.** `rpc.TestAShedCallIsAnsweredInTimeThoughItsRequestNeverComes` and `envoy.TestAShedCallWhoseRequestNeverComesIsRefused`, with a planted bug in `fronts.patch`.

**The cost.** A shed call whose request is later than that is refused whatever its rules, as it was before 863. It was not run with a real Envoy.
