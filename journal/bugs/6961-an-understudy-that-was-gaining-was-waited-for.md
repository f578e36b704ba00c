# An understudy that was gaining was waited for

**How it showed.** By reading. Two executors of five stall for some tenths of a second at an ordinary load, and then catch up by themselves. Proposers still went down to half of what those applied, until they had caught up.

**The cause.** [The rule](../6403-an-understudy.md) compared each backlog with that at the first of three looks, which was taken as the stall began. A look at which nothing had been applied did not begin the count again either.

**The mend.** Each look is compared with the one before, and a stall begins the count again.

**Test.** Two more cases in `paxos.TestAnUnderstudyIsWaitedForOnlyWhileItLosesGround`, with planted bugs in `progress.patch`. It was not shown in a whole cluster: the simulator's executors queue seven seconds of its load, and real ones a tenth of a second of theirs.

**The cost.** A slow replica that also stalls is waited for only three looks after each stall.
