# 3219. A fork of a few milliseconds

**Who found it.** An independent check of the known rows.

**How it showed.** All disks were copied, one more command was answered, and the power failed. The copies ran on. An original that was put beside them joined, and the command was gone.

**The cause.** Histories are compared by what is settled. The original had only its vote for that command.

**What was tried.** A replica was made to stop if a Join drops a batch for which its disk has a vote. That catches this case. It also stopped a sound replica in 85 of 100 seeds of `-strict`, so it was not kept.

**Why no rule can do better.** Take two runs, in both of which replica A syncs its vote for a command, and then loses power.

1. B has synced its vote too, and the command has been answered. B and C then go back to earlier copies of their disks.
2. The command never reached B or C. They lose power too, and all disks are sound.

All three disks have the same bytes in both runs. In the second, A must serve again (P37). So it serves in the first.

Writing down that a command is chosen, before it is answered, does not help. An answer may wait for only a majority (P35), so A may be a replica that has not written it yet.

**So this is an assumption.** It takes a majority of old disks, which no promise about acknowledged commands covers. Once the command is settled on the original, that stops and keeps its folder.

**The test.** `sim.TestADiskThatHasOnlyVotedForWhatCopiesLack` is expected to fail.
