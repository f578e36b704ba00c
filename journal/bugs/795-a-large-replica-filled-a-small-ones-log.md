# 795. A large replica filled a small one's log

**How it showed.** In the simulator, one replica had 16 MiB of disk, one had 4 GiB, and the third was down. The small one's disk stalled for a second under load. In five of 14 runs the two did not answer in the next 20 seconds.

**The cause.** New keys are judged by the smallest replica's bounds, but each lane was capped by its own proposer's. So one lane could hold more than the small replica's whole log.
That replica [borrows a larger log](663-a-peers-old-batches-filled-a-lowered-log.md) only before it has joined.

**The mend.** A proposer that knows of a peer with less room caps its lane as a replica would whose bounds were only that room (`replica/bounds.go`). Among equal bounds nothing changes.

**The test.** `sim.TestABareMajorityWithUnequalBoundsKeepsAnswering`, with a planted bug in `progress.patch`.
A later limit on what a lane may change also holds that test's deletions back. Reads change nothing, so the planted bug now rests on `TestReadsOfLongKeysDoNotFillASmallerPeersLog`.

**The cost.** While the bounds differ, a larger replica may have about half as much in flight as the smallest. Speed was not measured.
