# 3813. status from afar

**Who found it.** An independent check of the operator's tools.

**How it showed.** With 0.9 s between the tools and the replicas, `status` called a healthy cluster unavailable, and `backup` failed.

**The cause.** Each replica had 800 ms to answer, so that a frozen one would not hold up the rest. That took in the distance too.

**The mend.** Those 800 ms now count from the first answer, which may take 2.5 s.

**The test.** `status.TestADistantReplicaIsHeardAndAFrozenOneIsNot`.

**The cost.** If all the replicas are frozen, saying so takes 1.7 s longer.
