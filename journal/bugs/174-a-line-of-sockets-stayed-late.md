# 174. A line of sockets stayed late

**How it showed.** An edge on one core served 4,000 connections, whose callers gave up after 20 ms and retried twice. After one pause of 300 ms about 90% of the requests failed for good, with a third of the core idle.

**The causes.** With one thread, the loop and the pool's worker took it from each other. The worker kept it for milliseconds, and then waited as long while the loop rested. And a round over thousands of ready sockets takes longer than 20 ms, so in order of arrival every try is late, and the retries keep all the sockets ready.

**The mend.** With one thread there is no worker, and the loop runs the pool's line itself. When a long line has been late for 250 ms, the newest go first. [Entry 126](../126-late-connections-stand-aside.md) took a like rule back, because it acted on every pause, and so made p99 worse. This one waits until order of arrival has failed.

**The tests.** `poll.TestAStormOfLoneRequestsEndsWithItsCause` and the two tests that went with it are back as they were. `TestAStormEndsThoughTheUsualLoadIsMostOfTheThread`, `TestALineKeepsItsOrderThroughAPause` and `TestWithOneThreadTheLoopRunsEveryConnection` are new.

## Real storms

Replicas, edge and generator had four cores in all, of a machine at a load of 80 to 160, and folders in memory. Callers named no deadline and retried twice. A storm counts if at most 1% failed before it, and as ended if at most 1% failed in each of the third to fifth seconds after its cause.

| cause | callers give up after | where | requests a second | ended |
|---|---|---|---|---|
| the replicas stop for 2 s | 250 ms, on 4 or 30 connections | edges of one and two cores, and replicas | 130,000 to 250,000 | 14 of 14 |
| the same | 20 ms, on 4,000 | replicas | 20,000 | 1 of 1 |
| the edge stops for 300 ms, or the load is 3.75 times as high for 2 s | 20 ms, on 4,000 | an edge of one core | 20,000 | 2 of 4; the others ended, and failed again in the fifth second |
| that high load | the same | an edge of two cores | 18,000 | 3 of 3 |
| either | the same | the same | 24,000 | **8 of 15** |

The last row is close to what those cores could carry: two more runs at that rate failed before any storm, as did all three at 28,000. The generator was itself 0.1 to 0.5 s late in the storms that lasted, so we do not know whose storm it was. It needs a calm host with more cores.

Before the mends, storms like those of the first row did not end in 2 runs of 2 at 130,000 a second through an edge, and nor did a pause of the one-core edge at 12,000.

**The cost.** While a line stands, its oldest connections wait for up to half a second, which callers who would wait that long notice in their p99. That was not measured.

**The attack.** The model shows a storm that lasts too. It never ends at 98% of a thread's capacity on 4,000 connections, at 95% on 10,000, or at 70% on 40,000.
The oldest connections are visited within half a second, all too late, and that leaves too few visits for the newest. `TestAStormEndsThoughTheLineIsVeryLong`
is expected to fail for this, and the README lists it. Whether the real storms above had this cause is not known.
Giving the oldest at most a quarter of the visits only moved those limits, and let connections wait for three seconds, so we left that out.

**Since then,** [entry 513](513-a-line-that-went-round-among-the-writers.md) has mended that, and [entry 515](../515-twenty-storms.md) has real storms on a calm machine.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
