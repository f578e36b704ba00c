# 3332. A long account's refund went to a stray key

**Found by** an independent check of clients.

**How it showed.** In a store that was founded with groups, a refund to an account of about 500 bytes that has a plan got `OK`, and the account did not get it.

**The cause.** With its tag, a key under a plan is shortened to leave room for the mark of its books. A refund names no plan, so its key was shortened less.

**The mend.** Such a refund goes in a `TH.ALL` of its own, which tells the tagging what it is. To shorten all budgets alike would have been simpler, but would have renamed counters that hold money.

**The test** is `TestATopUpReachesALongAccountThatHasAPlanAndATag`.

**The cost** is two bytes in such a command.
