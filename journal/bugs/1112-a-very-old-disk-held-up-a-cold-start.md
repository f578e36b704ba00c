# 1112. A very old disk held up a cold start

**How it showed.** All five replicas rebooted, one on a copy of its disk from more than sixteen coordinators ago. That one had two broken links. None served.
Found by a tester, on real processes ([entry 926](926-a-cold-start-needed-every-link.md)).

**The cause.** Such a disk cannot tell a longer history from [that of a copy](840-a-history-remembers-where-it-saw-each-replica.md), so it ignores it until a majority tells it directly. It neither voted nor said that it was lost, and the others need one or the other.

**The mend.** It answers a detour from such a history with the word that it is lost, and changes nothing else. A replica that sees such a peer also asks it directly, since that may be the only link, and does not let its beacons take the word back.

**Why it is safe.** The asker's history has seen this replica's disk further on than it is. If that is the true history, the disk is old, and the word is true. If it is a copy's, only that copy hears the word:
the answer repeats the asker's ticket. And a quorum that excuses anybody is more than a majority, all of one history.

**What we did not do.** The old disk could have counted detours towards the majority that it believes. But one stray copy can pass on the frames of all its fellows, and a sound replica would then give up its keys.

**The test.** `sim.TestAColdStartServesThoughAVeryOldDiskReachesFew` was expected to fail. It now also has the old disk reach only one peer, and requires that it keeps its folder meanwhile. Two planted bugs are in `identity.patch`.

**The cost.** The old disk stays out until it reaches three others, or is emptied. No format changed, and neither did the peers' wire version.
