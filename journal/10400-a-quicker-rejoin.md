# 10400. A quicker rejoin

**Problem.** A replica that was down for 15 minutes should vote within 15 s of its start, at 300,000 commands a second. It took 34 s on separate machines ([8301](8301-where-a-rejoin-takes-its-time.md)): 7 to load its own state in vain, 20 to fetch, 3 to load and 5 for the history.

## Result

These are single runs of [experiments/rejoin](../experiments/rejoin), with five replicas, four edges and all the keys, on a 32-core AMD machine. Its host withheld 1.8 and 0.6% in the first and third rows, and at most 0.2% in the others, which flatters the gain with `metered`. `accounts` had three threads to apply commands.

| seconds | its own state | fetching | loading | the history | it votes after | the others' p99 meanwhile; before, ms |
|---|---|---|---|---|---|---|
| `metered`, away for 13 s: as it was | 3.7 | 1.6 | 2.4 | 7.8 | 15.5 | 13.6; 9.2 |
| now | 0.3 | 0.8 | 2.0 | 4.9 | **8.0** | 9.2; 7.3 |
| `metered`, wiped: as it was | | 5.1 | 3.7 | 5.4 | 14.2 | 14.9; 11.5 |
| now | | 3.8 | 1.9 | 5.4 | **11.1** | 10.8; 7.9 |
| `accounts`, away for 33 s: as it was | 1.0 | 3.5 | 1.2 | 11.1 | 16.8 | 12.5; 8.2 |
| now | 0.3 | 2.1 | 1.2 | 7.5 | **11.1** | 18.9; 9.5 |

An absence of 15 minutes fetches what a wiped replica does, and adds the 0.3 s. **It was not timed here, and nor were separate machines.** The donors' deltas were some 35 s deep in these runs, and can be twice that.

In the last row 0.85% of the requests were late during the catch-up, against 0.02% before. We do not know whether the donors' threads did that, or a stall of the host. p99 is just within twice its usual value there.

**The history is now the largest part.** It takes the lag times r / (c − r), for a load r and an executor's capacity c. With c near 440,000 that factor is over 2, so each second of loading costs three. The roofline, with a lag of one load on eight threads and no age of the cut, is about 6 s for the wiped replica.

## The changes, each by itself

The figures without a machine are from 18 cores of an Intel machine, on a folder with 45 s of deltas. Other programs had its disk and its remaining cores.

| change | by itself |
|---|---|
| A state that is too old is not loaded | The first column above: 3.7 to 0.3 s. The rest is the replay of the log, for its promises. |
| A donor folds on up to four threads, at low priority, and still rests for half of the time | One donor's folding of 20 million keys takes 2.7 s on three threads. On one it is 5.8, by `BenchmarkCleanup`. Its steps are also several times fewer, which should count where hosts are slow to wake a core. |
| A long round of changes is followed by a shorter one | Not timed apart. In the test's model the cut that is installed is at most 2 cuts old, in place of 13. |
| Tombstones go in with the owners, on all threads | The second half of a load of `metered` fell from 0.8 to 0.28 s, and the first grew by 0.2. |
| A load touches its pages by the memory that is really in use | The first load of `metered` in a process fell from 2.5 to 2.1 s. That of `accounts` rose from 1.0 to 1.1. The estimate had fallen behind, so page faults were taken under the lock. |

## Not loading

| option | |
|---|---|
| Ask the peers before opening the folder | Every ordinary restart would wait for an answer, and a replica without an open folder tells its peers that it has lost its disk. |
| Load while fetching | A transfer may give up the segments that the load is reading. |
| **Begin to load, and stop if the peers' beacons say so** | It costs an ordinary restart nothing. The first beacon came within 50 ms in most runs, and after 0.5 s at worst. |

The Node then acts as a hollow one, which the protocol already knows: it accepts nothing and does not stand. But its folder is whole, so it needs the proof of [68](68-proof-before-giving-up-a-state.md) to begin a transfer. Without one it loads after all, half a second later.
So the hint can be wrong at no risk. `TestSeedsWithWrongHints` and `TestLossSeedsWithWrongHints` give it to half of all starts, at random. The ordinary seeds give none, since a simulated load hears no frames.

That missed two things, which were mended after the runs above: [a bound that is too low](bugs/10410-too-low-a-bound-cost-a-replica-its-state.md), and [peers that still have the log](bugs/10411-a-state-was-fetched-though-the-log-was-there.md). The replicas that were away in those runs may have been within their peers' logs, and would now read those.

A peer that has just started offers only the history after its newest cut, until it has surveyed its log. Its word does not count, or a restart of several would fetch states for no reason.
Peers that the flags do not name are dialled only after the load. A replica whose voters have all changed since its flags were written loads in vain, as before.

## Fetching

We chose on paper. **Donors could send their layers unfolded,** and leave the folding to the replica that has idle cores. But that is 430 to 750 MB in place of 210 to 280, and up to twice as much late in a merge. It loses on a link of under 300 MB a second, so it needs a rule for choosing, and a new format.
Threads at the donor need neither, and serve a replica of 0.4 too. A donor with under six cores has one thread, as before.

## Wrong guesses

- **That four donors with four threads would fetch in 1.5 s.** It took 3.8, with the rounds of changes. The receiver checks and syncs one bundle at a time, which takes 1.4 s by itself. On crowded cores a bundle took it 50 to 100 ms, in place of 22.
- **That donors idle because four streams claim all the owners.** Streams that claim only two bundles' worth gave 1.36 and 1.72 s, against 1.30 and 1.78, with a third of the keys on 18 crowded cores. That was not kept. It may yet count where round trips are long.
- **That another round is always harmless.** At first any round of over 100 ms was followed by another, if that was a third shorter. One of 200 simulated catch-ups on thin links then fell behind again after it was level, which looks like K88. Asking for half did not change that. On such a link changes cost as much as commands, so the round gains nothing. Now it needs 8 MB of history to have come during the last, which none of those has. K88 itself is not mended.

## What is left

- A load of `metered` takes 10 seconds of cores, a third of it in decoding and hashing. More than eight threads would take cores from the others.
- The newest cut is up to 1.3 s old with `metered`.
- An absence of a few minutes fetches changes, even where those are more than the whole state. If they do not fit beside its own deltas, the replica folds them on one thread. Neither was timed.
