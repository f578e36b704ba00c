# 4309. Seeds of plans that still fail

After [the mends](4300-a-follower-waited-for-paced-merges.md), 5,000 fresh seeds of `simulate -plans` ran on four successive builds, and 14 failed. Seeds 20601 and 40489 are mended.

| seeds | what happens |
|---|---|
| 21474 | An edge refuses its set of groups. It is not traced. |
| 80051 | After a change of voters, a group's machines do not take their places. It is not traced. |
| 31109, 40421, 60133, 60403, 70007, 70018, 80031, 80314, 80321, and the older 11361 | The judge gives up on one group of keys. So it did for 30842, which has passed since. |

So `make sim-splits` may still fail.
