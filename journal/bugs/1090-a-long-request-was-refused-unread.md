# 1090. A long request was refused unread

**How it showed.** A visitor with a long header got 429 in a flood, or for its size, though its rules were `unlimited` or in `shadow_mode`.
Found by a review of the code, and left open by [863](863-a-shed-call-was-refused-unread.md).

**The cause.** A request without room was read only if it had under about 4 KiB. Of any other the edge kept nothing, so it could not tell which rules it named.

**The mend.** Such a request is skimmed as it streams by (`envoy/skim.go`). What is kept is the same request, with each long value cut down to 64 bytes at either end, and the usual code judges that.
The ends pick the same rule as the whole, unless a rule for that key has two stars, or a long value itself. Then the call is refused as before.

**The tests.** `envoy.TestAFloodJudgesALongRequestByItsOwnRules`, `TestARequestThatIsTooLargeIsJudgedByItsOwnRules`, and with real Envoy `examples.TestARequestThatIsTooLargeIsRefusedOnlyIfItsRulesCan`.
`TestAGistIsItsRequestWithTheLongValuesCut` compares the skimmer with the decoder, on damaged requests in random pieces. Three planted bugs are in `fronts.patch`.

**The cost.** Up to about 4 KiB more for each connection. A long call that is shed is answered at its last frame and not its first, but still within a quarter of its timeout.

## The runs

Real Envoy was flooded for 4 s on four cores, which it shared with its visitors and with an edge whose buffers were cut to 1 MiB. A quarter of the visitors had an unlimited rule.
These are the shares of their requests that got 429, with a `timeout` of 5 s and the circuit breaker raised, in one run each:

| header | visitors | before | now | if all shed calls wait |
|---|---|---|---|---|
| 500 KiB | 40 | 100% | 0% | not run |
| 50 KiB | 600 | 99% | 79% | 0% |
| 8 KiB | 1,000 | 69% | 66% | 16% |

So it helps little once HTTP/2's window is full. Envoy then sends the headers of new calls ahead of the requests of earlier ones, and only the latest shed call waits for its request.

## An attempt that failed

The last column is a build in which every shed call waited for its request, for up to a quarter of its timeout. Unlike the attempt in 863, it left no call unanswered.
But a call that waits counts against Envoy's circuit breaker, and Envoy admits the requests beyond that. With the default breaker, 2,500 visitors and headers of 8 KiB,
it admitted 43% to 54% of the requests that were over their limit, in three runs, against 20% to 25%. To give a limit away is worse than to refuse in a flood, so that build was dropped.
`TestAFloodRefusesNoHeldUpRequestWhoseOwnRulesCannotRefuse` is expected to fail.
