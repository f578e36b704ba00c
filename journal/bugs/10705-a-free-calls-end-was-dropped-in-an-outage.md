# The end of a free call was dropped in the middle of an outage

**Found by** [an earlier mend](9420-the-last-releases-of-an-outage-were-dropped.md), which left it open as K84.

**How it showed.** A call was open as an outage began, and ended with no hits, as after a redirect or an error. 8,000 failed requests came before that, and 8,000 after. Its hold stayed until its lease ended.

**Cause.** All ends that charge nothing shared one room. The earlier mend said that an edge cannot tell which of them have a hold. For most it can: a request that was admitted ends by a rule with a price, and one that failed only by the release, which has none.

**Mend.** Ends with a price and no hits have a room and a turn of their own, for about 7,000. They do not get the room of the ends that charge, since visitors could then crowd those out with errors while Envoy admits everything.

**What is left** of K84 is a begin that was granted though Envoy never had the answer, whose release comes to an edge that has long been cut off. That release looks like all the others. Any of them may be the one, so to be exact the edge would have to keep them all, for an outage of any length. A filter of ids would be smaller, but would release open calls by mistake. A larger room only moves the bound, and lengthens the recovery.

**Test.** `envoy.TestACallThatEndsForNothingInTheMiddleOfAnOutageFreesItsHold`.
