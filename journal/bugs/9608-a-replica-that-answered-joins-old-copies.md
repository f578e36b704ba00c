# A replica that has just answered joins old copies

**Who found it.** An independent check that followed up earlier leads showed it on real processes: a payment of 900 was undone, and no log had an error. It had been listed as an assumption, with no proof.

**The cause.** A replica answers once a majority has synced. Its own disk may then have only a vote, or nothing, which is usual after any power cut.

**It is not mended,** and is now K100. [The mend that was built](4407-a-fork-of-a-few-milliseconds-again.md#the-replica-that-answered) syncs a note before each answer, so one stalled disk fails requests. These ways round that were thought through, and none was built:

| way | why not |
|---|---|
| Wait for the note, but only for some milliseconds | It narrows the window, and leaves it open whenever the disk is slow. Every answer pays the second sync, which took the simulated mean from 2.0 to 3.5 ms. |
| Let another replica keep the note | Of three, both others are the disks that are put back. |
| Keep the note beside the marker | That is in memory, and goes with the power. |
| Let an edge take its answer from another replica while one's disk stalls | It would work behind edges, with the same second sync. A client at the replica's own port has nobody else. |

For such a client no mend can have both. If the replica answers while its disk takes no writes, that disk has the same bytes as in a run in which nobody was answered, and there it must rejoin. If it does not answer, a request fails that a majority has chosen. In every one of these the command is undone all the same, and only the alarm is gained.

**The test.** `sim.TestADiskThatHasJustAnsweredWhatCopiesLack` is expected to fail.

**Every mend needs two syncs in a row.** Compare a run in which the others sync the command and are then put back, with one in which they lose their power before they sync it. They have the same disks in both, and in the second the answering replica must rejoin by itself (P38). So it can stop in the first only if its disk differs. The one thing that differs for it is that it has heard of their syncs, so it must write after hearing that, and sync before it answers. No note that is written in advance will do.
`sim.TestADiskThatHasAnsweredCanLookLikeOneThatHasNot` shows the two disks to be the same bytes today. The price is therefore the one that was measured, 2.0 to 3.5 ms for every command, and it would still save no command.
