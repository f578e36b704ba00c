# 645. A probe counted as a refusal

**How it showed.** By reading. Since [550](550-a-full-store-switched-envoys-limits-off.md), a look at an unused limit is followed by a probe for room. The request was admitted,
but its tenant's usage showed a refusal, and its key could lead the list of those most refused.

**The cause.** The probe asked for one more than the limit, like any caller who asks too much.

**The mend.** It asks for the largest amount there is, and a bucket or a window does not count that as a verdict.

**The test.** `quota.TestAProbeIsNoVerdict`, with a planted bug in `fronts.patch`.

**The cost.** A caller who really asks for that amount is refused without being counted.
