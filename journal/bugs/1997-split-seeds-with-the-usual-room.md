# 1997: Split seeds with the usual room

The split's seeds had passed the simulator's bound on the disk by 1%, and were given twice the room for the catalog. That also doubled the room for the state, so deltas were seldom short of it.

No real bound is near. A real replica has 640 KiB for its small files, against the simulator's 12, and a group's slots take at most 16 KiB each time that they change.
So the seeds now have the usual room for the state, and 6 KiB more for the catalog. That changed their schedules, and two of 2,000 failed.

| seed | what happened | whose fault |
|---|---|---|
| 99 | After a power cut of 9 s, a child's time was 70 ms behind its parent's. The oracle held its commands to the parent's. | The oracle's. It now asks the proposer's own group. |
| 714 | A lost child was replaced at the same addresses. An edge heard one new replica before the parent had told it, took that for a typing mistake in its addresses, and refused the commands of **every** group meanwhile. | The edge's. It now judges so only the addresses that it was given. |

Then 1,500 more passed.
