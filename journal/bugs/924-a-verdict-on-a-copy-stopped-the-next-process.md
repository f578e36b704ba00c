# 924. A verdict on a copy stopped the next process

**How it showed.** A replica was started on a copy that had run elsewhere, and rightly stopped. Its folder was emptied, and it stopped again, with the same error, and marked the new folder as forked.
Found by a tester, on real processes.

**The cause.** Peers keep their verdict by id until they hear the next beacon. The new process heard theirs first, and took the verdict for its own.

**The mend.** A replica echoes the beacon that it has rejected, and a verdict counts only in a beacon that echoes this process. No message has a new field.

**The test.** `sim.TestAVerdictOnACopyDoesNotStopTheNextProcess`, with an empty folder and with the original. Its planted bug is in `identity.patch`.

**The cost.** Peers of an earlier build do not echo so. A copy that cannot itself see the fork then waits among them, and does not stop.
