# 574. A failed WATCH left its transaction unguarded

**How it showed.** By reading, and then in a test. A `WATCH` of 17 keys, or with one that is too long, got `ERR`. A pipeline had sent its
transaction already, and that ran though none of the keys was watched. Redis has no such limits, and would have guarded it.

**The cause.** Only a `WATCH` that the replicas refused made `EXEC` answer nil.

**The mend.** So does one that passes a limit.

**The test.** `resp.TestATransactionDoesNotRunAfterAWatchThatPassedALimit`, with a planted bug in `watching.patch`.

**The cost.** A client that goes on after that error must send `UNWATCH`, or its next `EXEC` answers nil.

**The attack.** Somebody else read the mend and its test. A `WATCH` that is denied still leaves the transaction unguarded, as in Redis.
