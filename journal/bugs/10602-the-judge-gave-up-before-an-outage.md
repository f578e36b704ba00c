# The judge of accounts gave up long before the outage that it needed

**Found by** a round of the fault suite, which was played to check [10600](10600-the-judge-knows-when-a-group-served.md). The judge from before that change gave up on the same record, so it was not the cause.

**How it showed.** One customer of 41 was undecided, which fails the round. The message named a command at which nothing was wrong.

**The cause.** The record needed a long retreat, and seven seconds later an outage. The searches that suppose no outage made the retreat, and stopped at the outage. Those that suppose one tried it before every step of the retreat, and ran out of patience there. The message was that of the last search.

**The mend.** Two more searches suppose an outage only where the customer has been left alone for a second. They can only turn "undecided" into "held". The record is now explained in two seconds, with a fiftieth of the patience. The message comes from the search that got furthest.

**The test** is `accountcheck.TestALongRetreatBeforeAnOutage`.
