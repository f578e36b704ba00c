# 661. A lane passed its part by its last command

**How it showed.** By [arithmetic](../74-sectors-reads-and-sizes.md). Under the least bounds, each of five lanes has 163 KiB for what its unsettled commands may add to the keys and to the unsaved changes.
One command could claim three times that. No bound was seen to be passed, but the plan's sum did not hold.

**The cause.** A lane was looked at before a batch began, and after a command had been added. No command was ever compared with what was left.

**The mend.** A command waits until it fits in what is left of its lane's part, and one that is larger than the whole part gets `OOM`, with the advice to split it (`replica/unsettled.go`).
That alone would have refused a plain `DEL` of 700 keys, since every part was charged for a key, a hold and an id. So a large command is now charged for what each of its parts can change.

| option | |
|---|---|
| Set the largest command aside for every lane | It takes 4 MiB twice over, which is more than the least disk has for keys. |
| Raise the least bounds | Folders that exist would not start. |
| Let one lane at a time pass its part | Replicas that are cut off cannot know whose turn it is. |
| **Wait, or refuse** | Small bounds already refuse a command that makes over 100 KiB of new keys, in the same words. |

The simulator's toy sizes are smaller than one command, so they alone keep the loose rule. Its runs with real bounds have the new one.

**The tests.** `sim.TestNoLanePassesItsPartUnderTheLeastBounds`, `quota.TestTheLargestCommandsAddNoMoreThanTheyClaim`, and `replica.TestTheLargestCommandFitsALaneUnderTheLeastBounds`, which used to be expected to fail.
`TestCleanupIsInvisible` holds the new charges against random commands. Two planted bugs are in `progress.patch`.

**The cost.** At the least bounds with five replicas, a transaction of over about 900 parts or 400 holds is refused though its keys exist. With seven it is a quarter sooner.
From 128 MiB of disk and 256 MiB of memory nothing is. Under such bounds a large command may wait a round trip for its lane, and every write is weighed once more. Speed was not measured.
