# 3206. Healing named no majority

**Who found it.** An independent check of the core's leads.

**How it showed.** Of seven voters one was dead, two were fetching, and two stalled as the spare fell due. The Stop named three disks. The cluster never served again, though every disk was sound.

**The cause.** Healing let any number of voters keep their places without a disk. Fetching voters help to choose a Stop, so it could be chosen.

**The mend.** A muster fails unless most of the next voters have answered, and will be seeded. The others keep their disks too: see [3207](3207-healing-disowned-a-sound-disk.md).

**The test.** `sim.TestHealingWaitsUntilMostOfTheNextVotersCanServe`.

**The cost.** Such a healing waits until the voters are back.
