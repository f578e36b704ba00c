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

**On real processes.** With 700,000 holds, a small log and a replica that was stopped nine tenths of the time while it loaded, the old code loaded four times in a minute and never joined.
Now two loads of 11 to 25 s were followed by up to three updates of 1 to 3 s, in eight runs of nine. In the first run the replica exited after its first install. Its log was not kept, and that is not explained.

`make rejoin` passed once for each kind, on a calm machine of 32 cores at 291,000 to 298,000 commands a second:

| kind | millions | restarted | wiped |
|---|---|---|---|
| holds | 7.6 | 32 s | 38 s |
| joint holds | 6.7 | 32 s | 39 s |
| counters | 26.6 | 7 s | 10 s |
| ids | 17.0 | 4 s | 10 s |
| books | 12.6 | 6 s | 11 s |
| hashes | 17.5 | 6 s | 12 s |
| buckets | 26.9 | 8 s | 12 s |
| windows | 26.9 | 7 s | 13 s |
| sliding windows | 7.1 | 4 s | 5 s |

**The cost.** A second way to fill a machine, which a new kind of derived state must follow. The first wasted load remains.
