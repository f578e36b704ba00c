# 4707. Two edges made a leap

**Found by** an independent check of the mend in [4305](4305-ids-went-by-other-groups-time.md), which caused it. A Go client listed two edges, one of them 40 ms from a group. With no fault, about 85 of 11,500 ids got `UNKNOWN`.

**Cause.** Each edge tells the groups' skews from its own median. The client compared one edge's with another's, and took the difference for a leap of the group's time.

**Mend.** A link is compared only with itself. That now happens before its pong counts as bearing out the tries' dates: the test showed that a real leap on a try's own link was missed.

**Test.** `TestEdgesThatTellDifferentSkewsMakeNoLeap`. The case that showed it now fails none of 11,230. **Cost.** None.
