# 4103. A last write that rots

**Found by** an independent reading of the assumptions. With [one sync](../1681-one-sync-for-a-group.md), a last write with two rotten pages passes for torn, and two syncs would tell. It proposed to treat such a disk as unverified.

**It did not show with the default flags,** since that is what happens already. Without a reboot, the marker exposes the shorter log. After one, every disk is unverified, and any minority may have lost any amount.
`sim.TestALastWriteThatRotsOnTwoDisksInAPowerCutSurvives` rots two of the four copies of an acknowledged write. The three replicas without a sound copy wait, and the write is there once the others run.

**What is left** takes an operator's word, by `vouch` or `--strict-start=false`, for a disk that is damaged, while the other two copies are missing. Three of five disks have then failed. It now stands with the other false words.

**Not done.** `vouch` could refuse a folder whose start has dropped a write. But a power cut under load tears one on any disk, so it would refuse sound disks just when they are needed.
