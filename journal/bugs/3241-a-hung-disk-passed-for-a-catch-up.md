# 3241. A hung disk passed for a catch-up

**Who found it.** An independent check of the mends.

**How it showed.** A voter whose disk had hung passed a Stop, and was then `joining` for good, beside a ready spare. A spare whose own disk had hung stayed `ready`.

**The cause.** The mend of [3213](3213-a-hung-disk-passed-for-healthy.md) covered only voters that had joined.

**The mend.** Both say `disk_stalled`. No frame has room for that, so such a voter stops sending heartbeats and reports, and counts as dead.

**The test.** `sim.TestAVoterWhoseDiskHangsBeforeItHasJoinedIsReplaced` and `TestAFollowerWhoseDiskHangsIsNotReady`.

**The cost.** Its peers do not hear it until the sync ends.
