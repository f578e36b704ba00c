# 3234. A follower told its own clock

**Who found it.** An independent check of the core.

**How it showed.** `TIME` on one connection jumped by two hours when its voter was retired.

**The cause.** Only a voter's Node was asked for the time.

**The mend.** A follower tells what it has heard from the voters. A process that is still loading has only its own clock, as before.

**The test.** `sim.TestAWrongClockTellsTheClustersTimeThroughoutAChange` covers the Node, and not the server around it.

**The cost.** None.
