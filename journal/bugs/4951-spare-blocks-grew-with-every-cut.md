# 4951. Spare blocks grew with every cut

**Found by** `make soak`, on 00346002: "replica-0: resident MiB grew from 118.8 to 139.3".

**How it showed.** Every replica's live heap grew by over 1 MiB a minute, at 38 checkpoints a minute. Go's soft limit hid most of that: within three minutes of a start the collector's goal
had reached it, and the resident size then stood still. In minute 49 the replica that is never restarted began to pass that level, and went from 135 to 149 MiB in ten minutes.
At that pace it would have passed its `--max-memory` of 192 MiB half an hour later. The soak failed only because another replica happened to be younger in the second quarter than in the last.

**Cause.** The machine keeps the blocks of saved changes for use again, and got back as many as the changes had. But the outcomes that a cut has copied are listed later, in blocks that were never the machine's.
So it gained a block of 16 KiB or more at each cut that found an outcome unacknowledged. The code is in 0.2 too.

**Mend.** It gets back only as many as it gave.

**Test.** `TestSpareBlocksDoNotGrowWithTheCuts`. **Cost.** Not measured: the surplus blocks are left to the collector.
