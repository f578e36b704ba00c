# 3233. A slow voter told an old time after a Stop

**Who found it.** An independent check of the core.

**How it showed.** One voter's clock was slow. In one change of twenty, holds through an edge ended up to 0.6 s early, and the edge's `TIME` went back.

**The cause.** A seeded voter is ready before it has read its new peers' clocks. Until then its estimate left out the time that it had brought along, and was that of the last barrier. Edges date their tries by that estimate.

**The mend.** The estimate includes the floor.

**The test.** `sim.TestAWrongClockTellsTheClustersTimeThroughoutAChange`.

**The cost.** None.
