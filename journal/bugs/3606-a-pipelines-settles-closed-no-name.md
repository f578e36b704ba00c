# 3606. A pipeline's settles closed no name, or lost their place

**Found by** an independent check of the core.

**How it showed.** A pipeline had a read and 100 settles of reserves that had not arrived. All 100 reserves then opened. And in a full share, a pipelined settle ran after a later write to its key.

**Cause.** [3011](3011-a-reserve-opened-after-its-settle.md) spared the tombstones of any transaction of over 64 commands, and a connection joins up to 100 by itself. It also sent a settle to a runner, and did not tell the connection that one can go there.

**Mend.** Only a transaction of over 128 settles spares them. A connection at a replica holds later writes behind a settle, as it does behind a reserve.

**Tests.** `TestSettlesThatAConnectionJoinsCloseTheirNames`, `TestASettleThatGoesToARunnerIsKnownToBeOvertaken`.

**Cost.** Such a pipeline waits a round trip after a settle, and then sends what has gathered as one transaction. Not measured.

**What stays.** A settle of nothing for whose tombstone there is no room. To answer `OOM` would fail the other settles of its transaction, whose calls are then free, and `TH.PURGE HOLDS` in a full store. A mark on the key cannot stand in, since a reserve in a gateway's socket is dated after the settle.
A reserve that is first delivered over ten seconds after its settle, or after a lapse, carries no date and looks like a new one. That is the case of [2040](../2040-the-assumptions-that-had-no-proof.md#a-try-that-a-proxy-holds-past-its-receipt), with the tombstone as the receipt.
