# 3136. An edge of 0.1 purged no joint hold

**Who found it.** An independent check of clients.

**How it showed.** `TH.PURGE HOLDS` through it said that it was done, and repaid nothing.

**The cause.** It lists the holds and settles each, which does nothing to a joint one.

**The mend.** A replica refuses such a client a page that has a joint hold, and says why.

**The tests.** `native.TestAClientOfTheFirstReleaseIsShownNoJointHold`.

**The cost.** `TH.LIST HOLDS` through such an edge fails in the same way.
