# A merge freed no room until it ended

**Found by** an independent check of cleanup at the limits.

**How it showed.** In a store that was 95% full of values that compress very well, p99 rose 8 to 19 times on all replicas at once, every 25 s.

**The cause.** A merge commits an image when its compressed size reaches a segment. But room is counted uncompressed, and comes free only at a commit. A state that compresses 30-fold went into one image, so deltas ran out of room, and the merge was finished at full speed.

**The mend.** An image is also committed once it takes four segments of room.

**The cost.** Such a state has more images, but still fewer than one that does not compress. No format changes.

**Test.** `checkpoint.TestAMergeOfValuesThatCompressWellFreesRoomAsItGoes`.
