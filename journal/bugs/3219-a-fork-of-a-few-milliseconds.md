# 3219. A fork of a few milliseconds

**Who found it.** An independent check of the known rows.

**How it showed.** All disks were copied, one more command was answered, and the power failed. The copies ran on. An original that was put beside them joined, and the command was gone.

**The cause.** Histories are compared by what is settled. The original had only its vote for that command.

**What was tried.** A replica was made to stop if a Join drops a batch for which its disk has a vote. That catches this case. It also stopped a sound replica in 85 of 100 seeds of `-strict`, so it was not kept.

**Why no program can do better.** Take two runs, in both of which replica A syncs the first that it hears of a command, and is then cut off and loses power.

1. B and C are a majority, so they answer the command without A (P35). They then go back to copies of their disks from before it.
2. B and C lose power before they have synced anything of it, and all disks are sound.

All three disks have the same bytes in both runs. In the second, A must serve again (P37). So it serves in the first.
A program that lets A hear of a command only after B has synced it is no better off: B's disk may be the one that a minority can lose (P97).

**The limits of that proof.** It covers a replica that had not yet written down that the command was chosen. Any program has such moments, on every replica but the one that answers.
That one could sync a second time before each answer. It would then notice, but the others would not, and the command would be undone all the same until that very disk returned.
No client chooses which replica that is, so no promise to a user would come true by it. It was not built.

**So this is an assumption.** It takes a majority of old disks, which no promise about acknowledged commands covers. Once the command is settled on the original, that stops and keeps its folder.

**The tests.** `sim.TestADiskThatHasOnlyVotedForWhatCopiesLack` and `TestADiskThatHasJustAnsweredWhatCopiesLack` are expected to fail.
