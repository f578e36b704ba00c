# 3315. The gate overstated the wait for a token

**Found by** an independent check of the front ends.

**How it showed.** At 60 a minute, the request that took the last token got `r=0;t=60`, though the next came in a second.

**The cause.** `t` was the time until the bucket is full.

**The mend.** The gate takes off the time for all missing tokens but one. A sliding window's reply does not say when its oldest hit leaves, so after a grant its `t` is still the time until it is empty. The pages now say so.

**The test** is `web.TestTheGateSaysWhenABucketsNextTokenComes`. Two rows of `TestGate` required the old figure.

**The cost** is none that we know of.
