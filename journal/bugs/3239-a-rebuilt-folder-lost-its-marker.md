# 3239. A folder that was rebuilt twice lost its marker

**Who found it.** An independent check of the mends.

**How it showed.** After a change of voters one got a new disk, and was later rebuilt from damage. A plain kill then counted as a reboot.

**The cause.** Since [3210](3210-a-new-disk-after-a-shrink-stopped.md) such a folder is a follower's in the first epoch. The second label said so by its id, and a marker is found by that id.

**The mend.** A new label keeps the id of the last.

**The test.** `sim.TestAFolderKeepsItsIDHoweverOftenItIsRebuilt`.

**The cost.** None.
