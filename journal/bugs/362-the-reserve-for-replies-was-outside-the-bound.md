# 362. The reserve for replies was outside the bound

**How it showed.** Found by reading. With every part at its limit, a replica's plan passed `--max-memory` by about 1 MiB
at the least bound, and by 5 MiB at 1 GiB. No process was seen to do so.

**The cause.** The reserve of [261](261-every-connection-could-keep-a-reply-that-nobody-paid-for.md) was added beside the front ends' part.

**The mend.** The plan counts it.

**The test.** `replica.TestTheReserveForLongRepliesIsInsideTheBound`.

**The cost.** Up to 2% of the keys' memory at bounds of 1 GiB or less. None at the default.

**The attack.** Somebody else left long replies unread on 339 connections to a full store at the least bounds. The replica peaked at 109 MiB of 160.
