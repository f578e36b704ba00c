# 2060. The fault suite on the rebuilt store

`make faults` had not run to its end since the log, the clock, the executor and the membership were rebuilt. Somebody who wrote none of those ran each target unchanged, as root, on what was then the newest commit.

**Twelve of the 13 targets pass. `faults-long` fails, and so did both hours of `make soak`.** No run lost or doubled a charge, and no digests differed. Nothing ran to its end on the last commit.

## What ran

The machine has 32 cores, and was shared. *Own* means eight cores that only these checks used, and *rest* the other 24, at a low priority. The load is the whole machine's at the run's end.

| target | commit | cores | load | seconds | result |
|---|---|---|---|---|---|
| `faults-brief` | edbb9c3a | rest | 94 | 412 | passed |
| `faults-brief` | 1f4c5730 | rest | 119 | 511 | passed |
| `faults-fronts` | edbb9c3a | own | 119 | 780 | passed |
| `faults-hostile` | edbb9c3a | rest | 126 | 474 | **failed** at seed 40000 |
| `faults-hostile` | 5df82b4c | rest | 132 | 484 | passed |
| `faults-large` | 6e3775c0 | own | 43 | 740 | passed |
| `faults-large` | e2b850f7 | own | 161 | 559 | passed |
| `faults-long` | 0ca0b1eb | own | 192 | 1968 | **failed** at seed 32; 33 rounds, 81 million commands |
| `faults-long` | 1f4c5730 | rest | 155 | 2769 | **failed** at seed 32; 35 rounds, 66 million commands |
| `faults-scripts` | 0ca0b1eb | rest | 85 | 72 | passed |
| `faults-scripts` | 7decfc62 | own | 303 | 127 | passed |
| `faults-shares` | a9804432 | own | 79 | 570 | passed |
| `faults-shares` | 1f4c5730 | rest | 127 | 427 | passed |
| `faults-sizes` | 6e3775c0 | own | 46 | 121 | passed |
| `faults-sizes` | 1f4c5730 | rest | 76 | 94 | passed |
| `faults-starts` | 6e3775c0 | own | 60 | 189 | passed |
| `faults-starts` | 7decfc62 | own | 235 | 120 | passed |
| `faults-storms` | 0ca0b1eb | rest | 103 | 62 | passed |
| `faults-threads` | a9804432 | rest | 133 | 252 | passed |
| `faults-upgrade` | 0ca0b1eb | rest | 80 | 87 | passed |
| `faults-upgrade` | 1f4c5730 | rest | 146 | 277 | passed |
| `faults-upkeep` | edbb9c3a | own | 113 | 146 | passed |
| `faults-upkeep` | 7decfc62 | own | 235 | 152 | passed |
| `outside` | 1f4c5730 | own | 212 | 1415 | passed |
| `soak` | f3becb69 | rest | 176 | 3625 | **failed**: the edge grew |
| `soak` | 1f4c5730 | rest | 227 | 3625 | **failed**: the edge grew |

Of these commits, 1f4c5730, e2b850f7 and 7decfc62 have the executor's short cuts. The three rounds that missed their limits in [1250](1250-the-last-timing-and-checks.md), seeds 80101, 80102 and 85002, passed at the first try.

`make outside` played 208 episodes. It met three known issues: the wait after a reboot, an `OOM` for a key that has just taken the last room, and an addition that waited for a frozen coordinator.

## A pause set the stopwatch back

In seed 40000, three windows answered by a time 53 to 63 ms before they were asked. The suite allows 50. A replica had run under `strace`, exited on a failed sync, and started again in a bare majority.

A replica keeps its time for the next process as an offset from the uptime. It read the time first and the uptime afterwards, with the reading of a file in between. Any pause there was lost. The next process held its calendar back by as much, and a bare majority goes by its earliest machine.

With `strace` delaying each `openat` by 60 ms, the saved time was 62 to 65 ms behind. The stopwatch now reads the uptime on both sides, and goes back only by what no pause explains. The same trial then gave 0.01 ms, and the target passed. The failed round's own stopwatch was gone, so the cause rests on this likeness. A much shorter gap is left where a process reads the stopwatch, once at its start.

## A slow clock rebooted into a bare majority

This is **not mended**, and is a known issue. In seed 32 a replica whose clock is 5 s slow loses power, and returns as one of three. Windows then answered by a time up to 108 ms old. The second run had the stopwatch's mend, and failed at the same step.

That replica takes the time from a beacon, and so is behind by the beacon's delay. Once the links are quick again the others concede to it, and they regain only 10 ms a second. The lag is also saved, so it came back after a later power cut. `beacon.TestTimeIsRightOnceASlowClockHasLeftABareMajority` shows it with links of 80 ms: the lag is 164 ms, then 84 once they take 1 ms, and still 40 three seconds after every clock is right.

P26 excepts a message's delay, but the suite allows 50 ms whatever the delay. We left the suite as it is. A mend might let the rebooted replica go on borrowing while its readings improve. That was not tried, since it changes who may move time forward.

## The edge grew in the soak

The cause is **not proven**. Both hours had no wrong answer, every counter agreed, and the replicas' memory was level. The machine's load doubled between the quarters that are compared, from about 100 to about 200.

| commit | the edge's resident MiB | its goroutines | `TRYAGAIN`, of 36 million |
|---|---|---|---|
| f3becb69 | 65 → 76 | 32 → 37 | 219 |
| 1f4c5730 | 70 → 77 | 28 → 43 | 13,536 |

The goroutines rose in steps as the load did. That fits the spare coroutines that a set keeps after a burst, which are bounded. In the second hour the memory was level for the last 25 minutes, and in the first it fell at the end. But in both it had crept up by some MiB before the load doubled, so a slow leak is not ruled out. An hour on calm cores, with heap profiles of the edge, would tell. In the first hour one replica's folder also went from 11.0 to 12.4 MiB of 32, across wipes.

## What the check from outside gained

Nothing took paged collections through partitions, rot and old disks with many writers. The load now moves a list, a sorted set, a hash and a set of 600 entries at every process, and reads them back, also from restored backups. P175 held. Our first version failed by its own fault: `tonumber` on 60 digits used up a script's steps.

It does not check P170 to P174, or P176 to P178. Those rest on their authors' tests.

## Not run

- `faults-long` to its 100 million commands, since it stops at a failure.
- `make outside` to its end on f028b1e8. It was stopped for lack of time in its first audit. No promise had broken in the episodes, but the record was not searched, and the half with users did not start.
- `faults-fronts`, `-hostile`, `-storms` and `-threads` with the executor's short cuts.
- Any target to its end with 0198cea8, which changes how HTTP connections are accepted.
