# A replica was ready while its writes failed

**Found by** an independent check that followed up the leads of others.

**How it showed.** The delay of all that one replica received grew to 12 s. `/readyz` gave 200 for 16 s in which every write got `TRYAGAIN`.

**The cause.** The finder guessed that its peers' heartbeats were as late as the data. They are, but a trace showed something simpler. Beyond a round trip of ten seconds a replica no longer keeps the time, and proposes nothing. The answers to what it had proposed before went on coming for as long as the delay, and each counted as a write that had got through.

**The mend.** An answer counts only while the replica keeps the time. It costs nothing.

**What is left.** Below ten seconds the replica stays ready, and its writes succeed, though slowly. That is how a distant replica is served (K61).

**Test.** `sim.TestAReplicaWhoseMessagesAreEverLaterIsNotReadyWhileItsWritesFail`.
