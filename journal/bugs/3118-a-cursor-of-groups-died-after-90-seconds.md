# 3118. A cursor of groups died after 90 seconds

**Who found it.** An independent check of the known issues.

**How it showed.** While others listed, a cursor got `TRYAGAIN` from current replicas. By the same arithmetic a replica that was far behind would have answered.

**The cause.** Such a cursor has only 14 bits of its date.

**The mend.** A replica that seems to be behind a short cursor passes a fence, and then answers. One without a majority answers none.

**The tests.** `groups.TestAnOldCursorGetsItsPage`. The refusal of a cut-off replica has no test.

**The cost.** One barrier for such a page.
