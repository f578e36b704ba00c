# 4015: An old follower kept a fence from spreading

**Found by** an independent check of the mend in [4001](4001-restored-voters-did-not-fence.md).

**How it showed.** A promoted cluster in format 8 had one follower of 0.2. Its disks were replaced in turn, and the old cluster then came back and granted a debit.

**Cause.** That mend took a beacon's newest format for the voter's own. Since [3806](3806-an-activation-overlooked-followers.md) it is also that of its followers.

**Mend.** A voter with fences also tells one that seems old, whenever that has joined on a disk which it has not told.

**Test.** The fence of `TestUpgrades` now replaces a disk beside such a follower.

**Cost.** In a promoted cluster, a voter that does run 0.2 logs eight dropped frames at each start of another.
