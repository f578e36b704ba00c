# 852. A replica that caught up refused a loader

**How it showed.** Found by a tester, on real processes, in a round of the check from outside. A replica was paused for 1.5 s beside a heavy writer, and then answered up to half of a patient loader's commands with `LOADING`. The sums were exact.

**The cause.** A replica that reads a peer's log refused all that waited, deep pipelines too.

**The mend.** It spares those, until nothing has moved for four seconds.

**The test.** `replica.TestAReplicaThatCatchesUpKeepsALoaderWaiting`.

**The cost.** A loader at a replica with a long catch-up learns of that four seconds later. Its scripts that are already with the runner wait as they did.

**What is left.** Another tester found that after a pause of 3 s the replica fetches a peer's state, and then still refuses the loader at once. That was mended [later](1091-a-replica-that-fetched-a-state-refused-its-loaders.md).
