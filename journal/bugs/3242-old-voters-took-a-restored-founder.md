# 3242. Old voters took a founder of a restored cluster

**Who found it.** An independent check of the mends.

**How it showed.** A backup was restored on the survivor and two new machines, of which one was down. The survivor restarted with a bad label or an empty folder, joined the old voters that called it, and read a spent budget as full.

**The cause.** After two seconds a blank replica took a caller's word, even while it heard a peer that its flags name.

**The mend.** It takes no caller's word while it hears such a peer. For a folder with a log, see [3238](3238-old-voters-erased-a-lone-replica.md).

**The test.** `sim.TestANewDiskThatHearsItsOwnPeerIgnoresOldVotersThatCall`.

**The cost.** None.
