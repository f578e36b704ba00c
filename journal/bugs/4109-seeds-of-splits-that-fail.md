# 4109. Seeds of splits that fail

**Found by** `simulate -plans`, once it had flushes and changes of voters. Nine of 1,500 seeds from 10000 failed, and none by a wrong answer. Five of those still fail at 91c93e83. **None is mended.**

| seeds | what happens |
|---|---|
| 10249, 10951 | Followers stay `unconfirmed` for over 20 s. These runs merge 1 KiB a second. A follower that needs a digest waits for the merges that are under way, its own and the voters', and nothing hurries those. A backup does hurry them. |
| 10674 | `--child-lost` is never taken. Two of the child's three machines have fetched past its founding, and the third was emptied. It is not traced. |
| 10218, 11361 | The judge gives up on one group of keys. |

So `make sim-splits` may fail. The first row is a delay of one merge on real disks. To mend it, the follower would hurry its own merge, and ask the voters to hurry theirs.
