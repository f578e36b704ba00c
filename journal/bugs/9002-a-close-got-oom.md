# 9002: The close of an open hold got OOM, and the call was free

**Found by** an independent check that followed up K33.

**How it showed.** A share was lowered below its use. A hold had a budget and a window that had since ended. Its close of 110, for 100 held, got `OOM` 20 times, and the hold lapsed.

**Cause.** The close had to make the window again for the extra 10, and asked the share for that room. Only budgets were paid for by the hold.

| option | what happens |
|---|---|
| A close asks nothing of its share | A record has some 30 bytes for a limit whose key takes up to 574. A tenant could hoard holds on limits that end, and close them all into over ten times its share. |
| Price every hold for its limits' keys | Exact, but every hold with a limit takes more room, and stores fill at the upgrade. |
| Leave the limit out if there is no room | The reply would show a charge that is not kept. |
| **A hold pays for three times its own memory** | That covers ordinary keys as they are. From format 11 a hold with many long keys is padded until it covers them too. |

**Cost.** Closes can take a tenant past its share, by up to three times what its holds take. The store's own bound still applies. A padded hold takes a third of its keys' room.

**What is left.** A record has at most 3 KB, so a hold on very many long keys can still be refused: K33. This entry first put that at 10 KB of keys, which [9031](9031-a-holds-padding-left-out-the-books.md) corrects. The mend also caused [9030](9030-limits-used-up-a-closes-room.md).

**Tests.** `TestACloseNeedsNoRoomForLimitsThatHaveEnded`, alone and in a transaction, and `TestHoardedHoldsAreNotClosedIntoManyShares`.
