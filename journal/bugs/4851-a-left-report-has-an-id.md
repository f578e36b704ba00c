# 4851. An id for each report that is left, undone

**Found by** an independent check of the proofs in [4504](4504-the-proofs-of-the-front-ends-checked.md#reports-that-were-charged-by-hand): an edge can take over reports that an operator has charged from the log, if the operator has not deleted their file. **It is still open.**

**Tried.** A stopping edge gave each budget's sum an id, in both the file and the log. The next edge charged that sum behind `TH.ONCE`, with a life of a week. That made the two charges one, also on three real groups.

**Undone.** An independent check of it found three faults on real processes, each worse than the bug.

- With no operator at all, the ids of 6,000 sums filled a share that was under half full. 2,100 reports then waited, and their spent budgets were admitted.
- A charge by hand that went to the wrong key used the id up, and the edge dropped the real report without counting it.
- An id remembers an error. So a report that the edge had failed to charge could not be charged by hand under it.

A short life would end the third, and make the first pass. But a full store could then still not take a report whose key exists, which it can today. Deleting the file needs no room.

**One cause was older, and is mended.** The log named a budget without the tag that it has in a store with groups, so a charge by hand went astray. It now has the name that is sent, if the edge has heard from its store (`envoy.TestALostReportIsLoggedUnderItsKeyInTheStore`). That costs nothing.
