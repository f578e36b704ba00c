# Refused reads got UNKNOWN long after an outage

**Found by** an independent check of the limits.

**How it showed.** 6 to 12 s after an outage, about 8,000 reads at an overloaded replica got "the read got no answer, and a write behind it may have run", with no write in doubt.

**The cause.** A starved connection's pipeline is reset, and its tags begin again from zero. It kept the highest tag that had got `UNKNOWN`, so every refused read below that seemed to come ahead of a write in doubt.

**The mend.** The reset forgets that tag. It costs nothing.

**Test.** `resp.TestAnOldDoubtIsForgottenWithItsTags`.
