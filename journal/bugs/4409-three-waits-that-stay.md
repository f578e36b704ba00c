# 4409. Three waits that stay

## Founders whose clocks differ

Three founders of five run, and one's clock is an hour beyond the others'. Either that one is fast, or the two are slow. Both are within P26, and the disks and messages are the same.
No time was ever agreed, so nothing else tells. A program that serves is an hour wrong in one of the two, in `TIME`, in an absolute expiry and in the period that it bills.
One that waits breaks P35. We keep the side on which nothing is wrong, so this is an assumption.

## A follower that was away very long

A follower may have stopped in any past term, and the voters may have gone back to just before it and begun another.
To tell those apart for every term, the voters must keep at least a bit for each, and their disks are bounded. So some absence is too long for any program, if there may be any number of followers.

That is no proof for a few. The history could keep the places of its last sixteen followers, as it keeps the voters'. That was not built, so this stays a known issue.
A lone voter gets there soonest, since each of its starts is a term. `sim.TestASoundFollowerReturnsAfterManyColdStarts` is expected to fail.

## A distant replica that has rebooted

At 1.6 s each way it refuses commands, since its time comes from readings that are that old.
A build without that check answered. But a key that was made there ended early, and no test noticed. `sim.TestADistantReplicaThatHasRebootedMakesNoKeyThatEndsEarly` now does.
The check stays. To run all its commands at the coordinator's time was not tried.
