# 4900. An edge went back to a retired voter's word

**Found by** `simulate -plans -seed 21474` at b1967a31 ([4309](4309-seeds-of-plans-that-still-fail.md)).

**How it showed.** An edge refused every command, since its first group seemed "a cluster of its own". No answer was wrong.

**Cause.** A router keeps each replica's last word on the slots, and goes by the newest. Two voters had retired before the first split, and followers tell of no slots, so their words stayed as they were.
The one voter that had told of the split retired too, and then founded the next child. Its word became the child's before the edge had heard its successor, which left only the two old ones.

**Mend.** When a replica leaves its cluster, its last word replaces the older ones of that cluster.

**Test.** `route.TestARetiredVotersWordDoesNotOutliveANewerOne`. With only this mend added, the seed passes at that commit. **Cost.** None.
