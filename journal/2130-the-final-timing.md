# The final timing

Commit 19cdc099 was timed in turn with version 0.1 (81f52bb8), and then with [the first working version](06-first-working.md) (abad8a32).
Each comparison had a fresh machine with 32 AMD cores, and three runs of each commit, the older first. Every run is below, in order.
The load was 300,000 commands a second for 10 s. No answer was wrong.
What the host took is the time that the cores waited for it, over a whole run with its loading. The steal in `/proc/stat` agrees, where we read it before and after.

## Against 0.1

Today's commit ran `go run ./test/benchmarks measure`, whose whole output is in [runs.txt](../docs/benchmarks/runs.txt). Version 0.1 ran `scripts/scenario steady --seconds 10` for each workload, at full scale.

| | p50, ms | p99, ms | longest, ms | missed, % | the host took, % |
|---|---|---|---|---|---|
| `metered`, 0.1 | 111, 61, 24 | 573, 172, 84 | 867, 310, 184 | 99.7, 97, 67 | **19**, 0.3, 0.02 |
| `metered`, today | 10, 8.4, 8.1 | 24.6, 20.5, 20 | 51, 51, 52 | 3.4, 1.1, 0.84 | 1.3, 0.03, 0.03 |
| `norrland`, 0.1 | 34, 9.5, 7.9 | 72, 20.5, 17.9 | 108, 35, 38 | 91, 1.2, 0.40 | **19**, 0.3, 0.02 |
| `norrland`, today | 5.5, 5.1, 5.1 | 11.5, 11.5, 10.8 | 26, 30, 24 | 0.02, 0.029, 0.0047 | 1.3, 0.03, 0.03 |

The first pair is unfair to 0.1, since its host was busy. In the third, both had a calm one: p99 fell to a quarter for `metered`, and by two fifths for `norrland`.
No timed request failed, though the first report of 0.1 for `metered` lists a `TRYAGAIN`.

## Against the first working version

Both ran `SCALE=0.25 scripts/scenario steady --seconds 10`, which is `norrland`, each with its own script and generator.

| | first working | today |
|---|---|---|
| missed, % | 2.2, 1.2, 0.59 | 0.57, 0.052, 0.031 |
| p50, ms | 6.0, 5.5, 5.5 | 5.8, 5.3, 5.6 |
| p99, ms | 24.6, 21.0, 18.4 | 17.9, 11.5, 12.3 |
| checkpoints | 1, 1, 1 | 0, 0, 0 |
| missed outside a checkpoint, % | 0.0018, 0.0032, 0.022 | 0.57, 0.052, 0.031 |
| p50 outside a checkpoint, ms | 4.7, 4.6, 4.7 | 5.8, 5.3, 5.6 |
| p99 outside a checkpoint, ms | 11.5, 11.5, 11.8 | 17.9, 11.5, 12.3 |
| processor seconds, replicas | 127, 124, 124 | 95, 91, 94 |
| processor seconds, edges | 129, 133, 133 | 31, 32, 33 |
| peak resident memory, MiB | 506, 549, 512 | 910, 918, 928 |
| the host took, % | 1.1, 0.3, 0.5 | 0.03, 0.03, 0.05 |

**The gain in waits here comes from having no checkpoint in those 10 s.** Outside its checkpoint, the first version was as quick or quicker.
Today's takes half the processor time, and 1.8 times the memory. We do not know why its first run was slow on a calm host.

## Against the last published figures

Those were of [1c8a5958](2020-the-main-job-after-the-second-rebuild.md), on other machines, so this is no comparison in turn.

| | 1c8a5958 | today |
|---|---|---|
| peak of `metered`, thousands a second | 492 to 521 | 553, 594, 615 |
| peak of `norrland` | 980 to 1,077 | 970, 1,069, 1,097 |
| `metered`, missed, % | 1.8 to 4.3 | 3.4, 1.1, 0.84 |
| `combined`, longest wait, ms | 154 to 192 | 40, 50, 47 |
| `long-keys`, missed, % | 0.00083 to 0.12 | 0.094, 0.017, 0.045 |
| a replica wiped, missed, % | 0.082 to 0.14 | 0.019, 0.092, 0.059 |
| replicas frozen, missed, % | 0.016 to 0.057 | **0.13**, 0.012, 0.032 |

No run had the stall. It stays among the known issues, because [one of three other recent runs](2070-the-executor-in-a-real-replica.md#the-stall) had it. At that rate, three clean runs can be chance.

## Not run

`make p99`, lone requests, the interfaces, the peaks of the two older versions, and any commit after 19cdc099.
