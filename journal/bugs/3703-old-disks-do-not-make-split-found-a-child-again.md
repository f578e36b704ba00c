# 3703. Old disks do not make `split` found a child again

**The suspicion.** `split` names a new child by itself once most of the first one's disks follow the parent from beyond the barrier. Disks that were put back would do so too, and the first child's writes would be lost. It had never been shown.

**The try.** A child of three acknowledged a write. Two of its disks were put back to before the split, and `split` was run again.

| the two old disks | what happened |
|---|---|
| found the barrier in the parent's history | They founded the same child, and waited, since they could not vouch for themselves. |
| had to fetch a later state | They followed the parent. |

Both times `split` failed and changed nothing, and the third disk kept the write. The command asks for more than the voters' rule does: every one of the child's addresses must be a ready follower of the parent.
So it goes on only when no voter's disk has anything of the child left.

**The test** keeps it so: `groups.TestAChildIsNotFoundedAgainWhileOneOfItsDisksHasWhatItAnswered`.
