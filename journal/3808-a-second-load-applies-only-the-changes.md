# 3808. A second load applies only the changes

**Who found it.** An independent check of disks. [3212](3212-many-holds-loaded-too-slowly.md) made loads quicker, and left this.

**How it showed.** A replica whose load outlasted its peers' logs fetched a state, loaded it, was too far behind, and began again for ever.

**The cause.** Each round fetched only the changes, and yet loaded everything.

**The options.**

| option | result |
|---|---|
| keep the history on the replica's own disk while it loads | not built: within the bound, it only doubles the limit |
| slow the cluster until its logs last | not built: one sick machine would make all callers wait (P39) |
| apply the changes to the machine in memory | chosen |
| that, and compare any chunk that came whole with memory | built and removed: it read the state three times, and so took longer than the load |

**The mend.** A Node that began with a fetched state, was never ready, and installs another, leaves its machine to the next. `quota.Machine.Update` applies the changes to that.
Every other start loads as before, and so does this one after any error.

**What failed first.** The property test found both within 7,000 seeds.

- The sweep between the passes removed sessions whose later activity had yet to come in, with their outcomes.
- Taking out a hold that had lapsed left a counter with an empty set, since that counter had no change of its own.

**What stays.** The peers must still have the changes. They keep up to 256 deltas in over a quarter of `--max-disk`, compressed and with each key once, where half of the log is a sixteenth.

**The tests.** `sim.TestAReplicaWhoseLoadOutlastsTheLogsRejoins`, `quota.TestAnUpdatedMachineIsLikeOneThatHasMissedNothing` and `test/rejoin`.
The first replaces a test in which every Open took a second, whatever it read. Now the time goes by the bytes of saved state that it reads.

**The cost.** A second way to fill a machine, which a new kind of derived state must follow. The first wasted load remains.
