# 863. A shed call was refused unread

**How it showed.** In a flood, visitors got 429 though their rules were `unlimited` or in `shadow_mode`. Found by a review of [551](551-a-call-that-was-shed-let-its-request-in.md), and left open by [624](624-a-flood-refused-requests-in-shadow-mode.md).

**The cause.** A call without room was answered at its headers, which name no limit.

**The mend.** Envoy sends the request in the next frame: it did for 600 calls of 600 in a burst. So each connection lets its latest shed call wait for that frame, which is in the read buffer anyway.
Its checks count as crowded out, and the usual rules say whether that refuses it. If another call begins first, the waiting one is refused unread, as before.

**An attempt that failed.** At first all shed calls waited for their requests, in a pool of their own. `TestCallsThatNeverFinishAreBounded` showed the harm: a call whose request is held up
got no answer until it expired. Long headers hold requests up just so, behind HTTP/2's window, and Envoy admits a request whose call has no answer. That is worse than the bug.

**Tests.** `envoy.TestAFloodRefusesOnlyThoseWhoseOwnRulesCanRefuse`, with two planted bugs in `fronts.patch`. Long requests came [later](1090-a-long-request-was-refused-unread.md).

**The cost.** To shed a call takes about 1.7 µs more, where a whole call takes 29 with its client. `make storms` was not run again.

## What cannot be mended

**A call whose request has not come.** Two calls can have the same headers, while one names an unlimited rule and the other a limit that is used up. An answer before the request is wrong for one of them,
and to wait lets Envoy admit both. A long request could in principle be matched as it streams by, without being kept. That was not built: it would refuse fewer of the visitors who send long headers themselves, and no others.

**A call that Envoy gives up on.** Envoy decides that by its own timer or circuit breaker. In [551's runs](551-a-call-that-was-shed-let-its-request-in.md) 12,978 calls were never sent, so nothing that an edge does can change what becomes of them.
Only `failure_mode_deny` can, and the example sets it.
