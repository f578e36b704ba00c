# 6302. Cleanup and a catch-up, against a baseline

**Problem.** The promise about p99 had no baseline in a store that is always in a checkpoint. A series of `scripts/scenario` may now end in `held-off`,
which restarts the same folders with a build that saves nothing.

```sh
HELD_OFF=bin/off WORKLOAD=metered SERIES="merges:metered:12 catch-up:metered:20 backup:metered:10 held-off:metered:12" scripts/scenario series
```

These are all the runs that ended, on a 32-core machine with one disk, at 300,000 commands a second with 20 million keys. The new code has everything else that was rebuilt for 0.4, so the columns do not show what cleanup gained by itself.
Two earlier runs never ended. We think that four replicas were left to merge at the least pace, which the script now prevents.

| p99 in ms | before | now | now, again |
|---|---|---|---|
| the host took, at most | 7.2% | 5.0% | 0.4% |
| cleanup held off | 49, spoiled | 10.0 | 9.7 |
| in a merge | 30 | 12.5, **1.26x** | 8.7, **0.89x** |
| in a catch-up | 42 | 14.9, **1.49x** | 11.3, **1.16x** |
| in a backup | | | 11.3, **1.16x** |
| seconds until a wiped replica votes | 19.2 | 14.6 | 12.2 |
| of those: fetching 235 MB; loading; the history | 5.8; 3.4; 9.9 | 4.6; 2.0; 7.9 | 4.4; 1.9; 5.8 |

So the aim of 1.2x was met on a calm host, and missed on the other. The ratio below one shows how rough runs of 12 s are. Cleanup takes 1.3 of the nine processes' 14.3 cores.

## A replica that was down for 15 minutes

**That was not run.** It fetches as much as a wiped one, and first loads its own state in vain, for about 3 s. That makes 15 to 18 s, where the aim is 15.

- Bundles are now checked on several threads. That is 150 ns a key, or 3 s, and was on one.
- Its old deltas counted against the room for the new state. In a full store it would stop to fold the state that it was replacing, on one thread. A test shows that, and it is mended. With `metered` it needs a backlog near its highest, and `BenchmarkCleanup` did not get there.
- Donors fold at 230 ns a key, and rest for half of the time. On cores that others keep busy they keep only their least pace: a local run took 18 s for 92 MB.

**Half of the time is now the history.** The replica begins about five seconds behind, and gains one in each. Two designs were not built: to load chunks as they arrive, and to ask the peers before loading an old state.

## The stall after a load

[It](2070-the-executor-in-a-real-replica.md#the-stall) did not come in twelve runs of `combined`, two of them of the old code. The longest wait was 70 ms, and 32 in the eight runs of the newest.
**So we have not found its cause, and it stays a known issue.** A watchdog did find the loop standing for 25 to 91 ms during the load itself, while `paxos`'s pending set grew.
