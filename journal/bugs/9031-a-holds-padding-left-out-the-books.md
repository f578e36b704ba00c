# 9031: A hold's padding left out the books

**Found by** an independent check of [9002](9002-a-close-got-oom.md).

**How it showed.** In format 11, a hold had a `SPEND` under a plan and a window, with keys of 500 bytes. In a lowered share its close of 110, for 100 held, got `OOM` ten times of ten.

**Cause.** The padding had a sum of its own, which counted each key once. The close is asked for the books too, and they spell the key again.

**Mend.** Both use `price.OpGrowth`.

**Cost.** A hold with long keys under plans is padded a little more.

**What is left.** The largest record pays for 9,300 bytes, and for 420 more with each budget. That must cover each key's overhead too, so K33's "10 KB of keys" was wrong: twelve sliding windows of 512 bytes are too many. Holds from before format 11 have no padding. K33 now says both. To let the largest record pay for anything would let a tenant close hoarded holds into 16 times their memory. [10601](10601-a-close-on-very-many-long-keys-got-oom.md) has since mended both.

**Test.** `TestACloseNeedsNoRoomForTheBooksOfALongKey`, which also tries three shapes just within the bound.
