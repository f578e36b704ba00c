# 174. A line of sockets stayed late

**How it showed.** An edge on one core served 4,000 connections, whose callers gave up after 20 ms and retried twice. After one pause of 300 ms about 90% of the requests failed for good, with a third of the core idle.

**The causes.** With one thread, the loop and the pool's worker took it from each other. The worker kept it for milliseconds, and then waited as long while the loop rested. And a round over thousands of ready sockets takes longer than 20 ms, so in order of arrival every try is late, and the retries keep all the sockets ready.

**The mend.** With one thread there is no worker, and the loop runs the pool's line itself. When a long line has been late for 250 ms, the newest go first. [Entry 126](126-late-connections-stand-aside.md) took a like rule back, because it acted on every pause, and so made p99 worse. This one waits until order of arrival has failed.

**The tests.** `poll.TestAStormOfLoneRequestsEndsWithItsCause` and the two tests that went with it are back as they were. `TestAStormEndsThoughTheUsualLoadIsMostOfTheThread`, `TestALineKeepsItsOrderThroughAPause` and `TestWithOneThreadTheLoopRunsEveryConnection` are new.

**The cost.** While a line stands, its oldest connections wait for up to half a second, which callers who would wait that long notice in their p99. That was not measured.
