# 3401. One byte in a plan's name lifted every limit

**Found by** an independent check of the front ends.

**How it showed.** A rule took its plan from a header, and a banned visitor put the byte 0xE9 there. The call failed with `INTERNAL`, and Envoy admitted 50 of 50 requests.

**The cause.** The error quoted the name, the response carried the error under `uncounted`, and protobuf encodes only UTF-8.

**The mend.** That text is made valid. A response that still cannot be encoded is sent as its bare verdict.

**The test** is `TestAnyBytesInAnyFieldGetAVerdictAndLiftNoBan`. It sends odd bytes and numbers in every field, under 48 kinds of rule and three kinds of user. With some reading, it found four more ways to fail a call:

| way | now |
|---|---|
| Envoy's user has only some of a domain's keys, and a value picks another. | That limit refuses. A user with none of the domain's keys still gets an error, since no visitor chose that. |
| The edge's own user lacks the plan or the key that a value picks. We missed the key, and an independent check of this mend found it. | It refuses (`TestAPlanOrKeyThatTheEdgesOwnUserLacksLiftsNoBan`). |
| A descriptor's own limit has no unit, or a multiplier of 0. It can come from a token's claims. | It refuses. Three stories required `INVALID_ARGUMENT`. |
| A refund would overflow, or is of nothing and names no plan. | It is noted under `uncounted`. |

Calls still fail for what only Envoy's configuration can bring about: no domain, no descriptor, a request's `quota_mode`, or a top-up by a spender. Any other refund that cannot run fails its call only if no limit refuses.

**The cost.** Those mistakes in a configuration now refuse requests, where they admitted them.
