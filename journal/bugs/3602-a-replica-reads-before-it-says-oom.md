# 3602. A replica reads before it says OOM

**Found by** the check from outside, which had an excuse for it.

**How it showed.** A key or a hold took the last room. Its next command, through a replica that had not applied that yet, got `OOM`. One close in 2,791 did, and its call was free.

**Cause.** A proposer refuses by its own state, and nothing ordered the refusal with the writes.

**Options.** A barrier before each refusal would let one full tenant slow down all. To propose the command on the condition that its records exist needs a guess for each kind of record, and cannot work for a commit.

**Mend.** The proposer logs a read of the command's keys and ids, lets the command wait as it would for a claim, and judges it again once the read is applied. The read is an ordinary `EXISTS`, so this works in every format and beside 0.2. It counts against the user's credit. A lone replica skips it.
So does a command of a pipeline at a replica that has already waited for a claim, and then finds the share full: a second wait would let later ones pass it. To probe for every claim too tripled the log's entries in a burst of new keys.

**Tests.** `TestAKeyThatWasJustMadeInAFullShareWorksThroughEveryReplica`, `TestAHoldThatWasJustOpenedInAFullShareIsClosedThroughEveryReplica`. The check from outside has lost its excuse.

**Cost.** `OOM` now takes a round trip and up to a millisecond more, and a read in the log. A connection straight to a replica waits meanwhile. Without a majority the answer is no longer `OOM`.
