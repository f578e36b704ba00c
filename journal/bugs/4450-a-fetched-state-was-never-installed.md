# 4450. A fetched state was never installed

**Found** by `simulate -members -seed 9000984` ([4411](4411-seeds-of-members-that-still-fail.md)): three voters served nothing until they were restarted.

**Cause.** A voter had fetched every chunk at cut 78. It heard an offer of cut 83, and opened a stream for the history after that.
The donor had just restarted on an older disk, so its offer fell back to 78. The transfer went back to 78 too, but kept the stream.
An install needs the history after its own cut, and a new stream is opened only when there is none. Nor does a stream time out while its pieces wait for an install.
Any later cut would have ended the wait. But the donor with the old disk could not vote, so nothing could be chosen without the voter that was fetching.

The change of voters had no part in it. Nor had the mends of 4400 to 4410: the test fails before them too.

**Mend.** If the chunks are level, and the stream has begun after every cut on offer for 16 timeouts, the transfer drops the stream and asks again.
It already waits that long for chunks that no donor can follow. It does not drop the stream at once, since on a thin link the offer may only be late.

**Cost.** None outside that state. Nothing that is stored or sent has changed.

**Test.** `catchup.TestHistoryAfterACutThatIsNoLongerOnOfferHoldsUpNoInstall`. With only this mend added, the seed runs as before until the stream is dropped, and then passes.
