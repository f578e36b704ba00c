# 4975: After a split, a key's events came out of order

**Found by** an independent check of recorded requests.

**How it showed.** A reader with a prefix got a key's `refused` from the new group, and on the next page its earlier `exhausted` from the old one.

**Cause.** A replica ends a page after it has looked at 32,768 events, even with none to show. The edge merged the groups' pages as if each had reached the present.

**Mend.** The merge ends where any page ends short of its feed. That group's cursor has moved, so every read gets further.

**Cost.** A reader who is far behind in one group gets the others' events only as it catches up.

**Test.** `TestAChildsEventsWaitForItsParentsEarlierOnes`.
