# 4712. A reserve behind its own settle

**Found by** CI, in `TestAShortRound`. In a crowded share, one transaction settled a name that had no hold, and then reserved under it. The reserve was judged by the balance, where a closed name gets `ERR`.

**Cause.** The first commit had no room, so the second run spared the settle's tombstone. By then there was room for the reserve. That is our reading of the one reply, since the round's record was not kept; the test below gets a reserve past its settle in that way.

**Mend.** A run that reserves under a name whose tombstone it has spared gets the `OOM` that its first commit got. The round and its judge are unchanged.

**What is left.** A reserve in a later command still finds the name open. That is the known issue of a settle that had no room.

**Test.** `TestAScriptThatHadNoRoomDoesNotReserveUnderANameThatItHasSettled`. **Cost.** None.
