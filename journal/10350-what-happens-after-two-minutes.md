# 10350. What happens after two minutes

**Problem.** [Three minutes of `metered`](10900-where-the-time-goes-in-three-minutes.md) had one bad spell from the 140th second, with a gap of 41 ms. After them its peak was 470,000, and not 590,000. We looked for work that every replica does at the same command.

**We found two spells, and both begin when the lives of holds that were ended long ago would have run out. One is mended. The other, K225, is the likely cause in `metered`, and stays. The gap itself was not reproduced.**

[The replay](../experiments/hot-path/spells.patch) gives one executor up to 200 s of a workload at 300,000 a second, with all the keys. It has a barrier each second, a cut at each 64 MB, and a step of the sweeper each 10 ms.
Figures are the thread's processor time, in single runs on crowded Intel cores. There a job of 240 commands takes 0.5 ms, and now and then up to 11 ms at no particular command. At this rate a command may take 3.3 µs.

```sh
mkdir profiles
NAME=accounts OUT=$PWD/profiles go test ./internal/lab/workload -run - -bench Spells -replay.scale 1 -replay.warm-up 200
```

## Ended calls fell due together

[The list of open calls](10500-three-new-mixes.md#what-was-changed) keeps those that have been ended. In `accounts` it fills with 1.8 million, which fall due after the lease of 120 s. The list is newer than the run above.
New records take the places of listed ones, with as many looks as their growth warrants. But these looks made no room, so the growth added up, and each group of commands was allowed more than the last.
All 1.8 million were looked up within 100 ms of stamps, which took a quarter of a second more than usual. The list then filled again, so this would have come back every two minutes.

| `accounts`, from 120 to 125 s | the worst 100 ms, µs a command | the longest job, ms |
|---|---|---|
| before | 11.7 | 22 |
| **now** | 4.7 | 2.3 |
| twelve lanes on one thread, a quarter of the size: before | 9.9 | 6.7 |
| **now** | 5.0 | 2.3 |

The worst 100 ms of other such stretches take 4 to 5 µs, so nothing of the spell is left to see.

Now 32 open entries that hold no garbage end the search. The growth is then charged to the laps, and the next 480 entries are dropped unseen. That is safe, since the sweep map is told of every open hold and call.
`lapsing`, which the list is for, makes the same laps as before, at a fifth of its size.
`TestNoCommandsGoThroughAllTheHoldsAndCallsThatWereEndedEarly` counts the entries that a group of commands takes.

| options that we reckoned, and did not build | |
|---|---|
| Only end the search. | It is even, but keeps the quarter of a second, in the seconds that are the dearest already. |
| Drop all that end in that tick. | It is free. But where a tenth lapse, one handful in 30 has none, and a tick can have millions. |

## A lap that finds nothing

Under the default bounds `metered` fills 96 to 97% of the store. There, the sweeper owes a whole lap for each 3% of growth.
While the rate is even, new ids take the places of old ones, nothing grows, and no lap is owed. A higher rate makes it grow, and so does a barrier that comes later than any before.

For the first 120 s such laps are free, since the sweep map has every stretch as quiet. But the map is told of each hold's end, and not that the hold was settled. So from then on no stretch is quiet, and the next lap visits all 22 million records, for several seconds of processor time.
After that lap the stretches are quiet for another two minutes. The steps for spare time do not get it done beforehand, since they sweep no page while listed ids are waiting.

| `metered`, before the mend above | µs a command | in the worst 100 ms |
|---|---|---|
| even traffic, from 50 to 200 s, in a store that is 94% full | 1.8 | 2.8 |
| a barrier is late, at 101 s | 2.0 | 2.4 |
| **one is later still, at 147 s:** for the second in which the store grows | **6.1** | 6.6 |
| 470,000 a second from 180 s: from 184 to 192 s | **4.2** | 9.3 |

The late barrier also ran the lists dry, and so brought on the first spell too: 165,000 settled holds were looked up, and one job took 12 ms. With the mend the longest there took 3 ms, and the lap was as dear as before.

The lap fits the run: a spell after the 120th second, on all replicas at once, in a run with three changes of coordinator, and then a lower peak. We have no record of that run's barriers, so it is not proved.

| options, none built or timed | |
|---|---|
| Make that lap in spare time, before growth asks for it. | It takes a few percent of the executor for good, and the first lap still falls due all at once. |
| Tell the map only of holds that lapse, from the feed's lists. | This is the root. But holds leave those lists in several ways while their records stay, calls are in none, and a missed one breaks the bound on garbage. |
| Ignore holds' ends while none has lapsed anywhere. | It helps only traffic that never loses a hold. |

The second is the one to build. It is no small change, so this is K225 for now.

## What we ruled out

- **The ends of lives alone,** which was our first guess. With even barriers and an even rate, `metered` has no spell in 200 s.
- **Barriers and cuts.** The longest took 0.25 and 1.6 ms in `metered`. In `accounts` a cut took up to 2.1 ms, and one barrier 3.6.
- **The table's growth and compaction.** The index splits 4 KiB at a time, and holes are closed as records go. The pool of deadlines never asked for a lap at any tenth of a second.
- **The end of a merge,** by reading only. It commits a catalog, as each of its images does, and the loop then stores a name and a digest. The log's files are used again, and the state's file is cut only when it is four times too long. The first scrub of the state comes after 22 minutes.
