# 4701. A pause that paused nothing

**Found by** CI, among the planted bugs. `TestAPipelineOnASilentConnectionInARunOfPauses` failed with no bug, and `TestATryThatLayThroughAShortPauseIsDatedNoLaterThanItCame` passed with one.

**The cause** was in the tests. They stand in for a pause of the process by holding the server's loop. A loop that is held seems full, and on a busy host it then passed its clients to another thread, which went on serving and looked at its sockets only every 25 ms.

**The mend.** Those tests start their server with one thread. Their limits are unchanged.

With 40 copies on three cores, the first failed in 40 runs of 2,000. After the mend, all three tests of pauses passed 3,000 of 3,000. The missed bug was not reproduced by itself.
