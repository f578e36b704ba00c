# Envoy's charge with no call added its fallback

**Found by** an independent check that followed up suspected wrong answers.

**How it showed.** 30 tokens with a fallback of 1,000 cost 2,060, in place of 60. The reference says that only the first descriptor of a rule counts.

**Cause.** `absorb` made that hold only for steps with an id.

**Mend.** It holds for all.

**Cost.** Whoever counted on the sum, against the reference, needs a rule for each part.

**Test.** `envoy.TestAChargeWithNoCallDoesNotAddItsFallback`.
