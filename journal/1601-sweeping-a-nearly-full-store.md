# Sweeping a store that is nearly full

**Problem.** The peak of `metered` had fallen by a tenth since version 0.1, and a real replica's executor took nearly twice as long as the benchmark of
[entry 1600](1600-decode-a-command-once.md). The figures here are that benchmark's, with its noise.

**Cause.** The benchmark had twice a replica's memory. With the default bounds, 20 million keys of `metered` fill 93% of the room. A lap of the sweeper
is as long as the room that is left, so each new record paid for visiting twenty or more others. Format 8 made that worse: a settled hold used to free its room for
the next, and now leaves a tombstone, which only a lap could find. The same build took 2,081 ns a command with format 7 in force, and 2,466 with format 8.

## Options

| | |
|---|---|
| longer laps | They take room from keys, or break the bound. Not built. |
| walk the slabs, in the order of memory | Quick, but a client could tell from the count of keys which zone a key is in. Not built. |
| count the garbage exactly, by its end | Ends are spread over months, so the counts need a map that every write changes. Not built. |
| **list ids and tombstones by their ends** (`expiries.go`) | 2,433 to 1,640 ns, once they end as fast as they come. |
| **skip the stretches in which nothing can have ended** (`outlook.go`) | 1,911 to 1,674 ns in the first seconds, while ids only pile up. |

The lists alone did little for a real run, 3.4 to 3.0 µs. We take it that the run was over before its first id ended. With both, laps are gone from the profile.

**The bound is kept.** Laps are owed as before, and a lap also empties the lists of what had ended. It may leave three things that it would have found: holds that were
dropped, ids of the current sixteenth of a second, and scattered nodes. Each is limited to a sixteenth of the shortest lap, the first two by their number and not their size. Beyond that the sweeper visits everything again.

`TestALapLeavesNoGarbageWhateverItSkips` showed that we had missed a way for a hold to become garbage. It lapses by its key's own time, and its counter's
set then empties before the agreed clock gets there.

**Shorter steps.** A page amid much garbage now has 256 records, and not 2,048, so the holds of a deleted key go in steps an eighth as long. We did not time that in a cluster.

**What it does not help.** Where keys end within seconds, or holds often lapse, every stretch has garbage, and laps cost what they did. Ids that were loaded at a start, or that live over an hour, are not listed.
