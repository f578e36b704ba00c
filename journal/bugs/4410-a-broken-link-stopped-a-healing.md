# 4410. A broken link stopped a healing

**Who found it.** An independent check of the operator's tools.

**How it showed.** Five voters served with one link broken, and a third died. A ready spare had not replaced it after 45 s.

**The cause.** A muster wanted every link of its plan. That is right for an operator's change, who can mend the link first.

**The mend.** A healing wants only the links of its spares and of its leader, which alone make a majority that serves.

**What stays.** A spare that does not reach every voter at work is not taken.

**The test.** `sim.TestASpareHealsThoughALinkBetweenTwoVotersIsBroken`.

**The cost.** None was seen.
