# 552. An edge's memory had no ceiling

**How it showed.** Eighteen attacks of 6,000 connections each, on RESP, the native protocol, HTTP and gRPC. A reader's `EVALSHA`s of a script of 30 KB took
an edge to 1,159 MiB, unread pings to 742, and a stranger's unfinished HTTP headers to 1,382.

**The cause.** A connection may always do a little, so that it never waits for another. That little was counted, but in four places it was not small, and
nothing limited the sum. And Go's collector let garbage double whatever was held.

| what a connection kept without room | now |
|---|---|
| `EVALSHA` turned 60 bytes into several copies of a script | It draws on the reserve of [261](261-every-connection-could-keep-a-reply-that-nobody-paid-for.md), or gets `TRYAGAIN`. |
| 4 KiB of input left up to 100 KiB of arguments and scratch | They are given back before the connection waits. |
| 32 gRPC calls | Two, and the rest from a reserve of 64 MiB. |
| 128 KiB of gRPC's output, in buffers that others had made larger | 8 KiB, in new ones. Buffers count by their capacity. |

The first two were open on replicas as well. What is left is a sum of budgets and a constant for each connection, and the edge gives that sum to the collector as its limit.
With the collector held to 400 MiB, to show what is live, the same attacks now peak at 409, 386 and 581 MiB. The dearest connection that we could make holds 95 KiB.

The script cache, sessions, listings, status pages and TLS were read, and each already had a limit.

**The test.** `resp.TestManyConnectionsCannotEachKeepALongScript`, `TestAConnectionWithoutRoomKeepsNoListOfArguments`, `rpc.TestManyConnectionsCannotEachHaveTheirAllowance`
and `TestAClientWithoutRoomCannotPileUpAnswers`. `server.TestAnEdgeStaysUnderItsCeiling` attacks every front end of a real edge at once.

**The cost.** Only for a user whose buffers are full: more allocations, smaller writes, and those refusals. Not measured.

**The attack.** Somebody else took the mend out, and `TestAnEdgeStaysUnderItsCeiling` still passed, at 318 of 1,308 MiB. It now also requires the collector's limit.
Its peak proves little, so the four other tests carry the rest. No test comes near the ceiling.
