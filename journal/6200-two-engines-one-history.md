# 6200. Two engines, one history

**The problem.** The state machine was about to be rebuilt, and format 9 must keep 0.3's replies, bytes and prices. The guard was a recording of 700 histories of 60 steps, on at most four short keys, with no sweep or reload.
`TestReplicasAgree` has such histories, but runs one source on both sides, so a change of meaning passes it.

| option | |
|---|---|
| Record more. | Megabytes in git for each thousand histories, and still no new ones after a change of the generator. |
| Keep the old engine in the tree, under another name. | 12,000 lines that nobody may touch, and each piece of logic twice. |
| Two real clusters. | Timing decides the order, so replies cannot be compared. |
| **Build the old engine from git, and give it a script over a pipe.** | Built. One package, `player`, is compiled in both sources; eleven aliases bridge the split of `quota`. Any commit can be the reference. |

The present engine makes the history, since drafts and exact prices need a machine. So an old runner's commits are not tried; the recording has those.
One engine restarts from the other's disk, with the deltas unfiltered, so both an upgrade and a rollback are tried. A history costs 0.07 to 0.15 s of processor time, two fifths of it to make it.

## What differs from 0.3

The first 3,000 histories gave 40 differences, all of three kinds that had been mended on purpose: a hold on a long key that a load lost, a condition on a key that a split had released, and a feed's head that stayed on the disk.
`version03_test.go` leaves out just the commands that lead there. Nothing else has differed since.

## How much it sees

Of the statements in each package, 1,500 histories in formats 9 and 10 reach:

| `money` | `meter` | `replies` | `eval` | `books` | `store` |
|---|---|---|---|---|---|
| 99% | 99% | 91% | 89% | 85% | 81% |

The rest is mostly what a history cannot show: catching up by an update, which `TestReplicasAgree` has, damaged memory, admission, a runner's own calls, restores that move time, and formats 7 and 8.

The 126 planted bugs of those packages and of `txn` were tried against this test alone, with 400 or 600 histories. It caught 99. Of the others, 23 are in what a replica decides by itself, such as the pace of sweeps or what it admits, or need damaged memory, a restore or a commit that no runner makes.
Four are real gaps, and have tests of their own: pooled facts in a very large commit, a call's rights in its identity, a late commit that cuts a life, and a long key whose books are gone.

**A wrong guess:** that covered code is tested code. With 96% of `money` covered, a close that refunded its keys in the wrong order passed 400 histories. Nearly every random hold failed, for a key of another type or a closed name, so few were closed for less than they held on two keys.
Two worlds in five now have customers with keys of fixed roles and fresh names.
