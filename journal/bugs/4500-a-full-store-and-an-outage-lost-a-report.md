# 4500. A full store and an outage lost a report

**Found by** checking the proofs of [3910](3910-what-no-front-end-can-tell.md), which had none for this case.

**How it showed.** A report's first copy was lost with its link, and the second was refused for room. If an outage began just then, the edge gave the report up after five seconds, as `unknown`.

**The cause.** A persistent command got no more time once its last refusal was for room, since its number holds back the acknowledgements that free room. But in an outage nothing can be acknowledged, and a withdrawal needs no room for keys.

**The mend.** Such a refusal is forgotten in an outage, and does not end a withdrawal.

**What is left.** A report in doubt is still given up if serving replicas refuse it for five seconds because its user's room for sessions is full. To wait would get all of that user's writes refused for up to ten minutes.

**The test** is `session.TestAPersistentCommandThatAFullStoreLeftInDoubtOutlastsAnOutage`. **The cost** is none that we know of.
