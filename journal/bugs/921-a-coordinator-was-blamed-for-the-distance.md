# 921. A coordinator was blamed for the distance

**How it showed.** Five replicas in three sites held up to nine elections with no fault, until their patience had doubled enough. Found by the simulator ([742](742-three-sites-held-elections-after-every-lull.md)).
With round trips of seconds, candidates deposed each other before any could be heard.

**The cause.** Replicas judged a coordinator by fixed waits and by the time that votes took. A batch from another site arrives together with that site's votes, so those seemed to take none.

**The mend.** Each replica takes its round trips from the echoes that beacons already carry, less the time for which the peer kept the echo. It keeps each peer's quickest of the last second or two,
since a queue or a pause holds up only some. The distance is the round trip that reaches a majority, so one slow peer, or a slow coordinator, does not raise it.
Votes count as taking at least that long, and the waits for a silent coordinator and for a candidate follow from it. The doubling that was remembered for an hour is gone.

**The test.** `sim.TestThreeSitesDoNotLookForABetterCoordinator` allows no election at all, where the test that it replaces allowed any number in the first two bursts. Its planted bug is in `progress.patch`.

**The cost.** A coordinator that freezes is given up no sooner than a round trip to a majority. Within a region that is less than the 8 ms that it always had. No message has changed.
