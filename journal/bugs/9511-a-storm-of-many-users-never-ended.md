# A storm of many users never ended

**Found by** an independent check of the limits.

**How it showed.** 500 gateways with a user each, as the guide advises, sent 40% of the capacity. After a pause of a second, 2% of their requests were answered in time, for good. Under one user the same storm ended in a second.

**The cause.** Overload was judged for each user alone, and needed a backlog of 1,024 commands of that user's. A second's queue that is spread over hundreds gives nobody so many.

**The mend.** The queue is judged as a whole, and those who ask for more than a fair share are refused. [9510](../9510-one-verdict-for-each-queue.md) has the options and the cost.

**Test.** `admit.TestAStormEndsHoweverManyUsersShareIt`, of whose 48 storms seven did not end before, and a planted bug in `admission.patch`.
