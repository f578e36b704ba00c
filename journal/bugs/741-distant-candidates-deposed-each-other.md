# 741. Distant candidates deposed each other

**How it showed.** In the simulator, on 90 layouts of uneven links with no fault. In one, replicas 0 and 1 were 55 ms apart, and 25 and 8 ms from replica 2.
They won 346 elections in 50 seconds.

**The cause.** [Impatience](532-a-coordinator-that-was-slow-for-everything.md) began the first election. Each could win with the promise of replica 2, and learned
from its heartbeat that it was deposed, before the rival's own request had come. Only that request made a replica give its rival time. So it stood again at once, and since
it won, no wait built up.

**The mend.** A coordinator that yields to a higher ballot gives its owner time, whoever tells of it. That layout now has one election.

**The test.** `sim.TestDistantCandidatesDoNotDeposeEachOtherForEver`. Without the mend it counts 17 to 80 elections in ten seconds.

**The cost.** If the rival dies just then, the deposed coordinator waits as the others do before it stands.
