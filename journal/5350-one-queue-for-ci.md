# One queue for CI, with cores of its own for each job

**Problem.** `.ci/run` took 44 minutes on 32 cores. Its seven stages ran in turn, and those that judge timing ran one to three tests at a time, so that nothing disturbed them.

**Options.**

| option | verdict |
|---|---|
| Two fixed lanes: 20 cores for computing, 12 for real processes | Not built. Whichever ends first leaves its cores idle, and the split goes stale. |
| Skip a deterministic test whose inputs have passed | Refused: a mistake in the hash loses a test silently. |
| A process for every test | Chosen for clusters and the simulator. Short tests of one process stay together, since the race detector should see them side by side. |
| One queue, longest first, each job pinned to its own cores | Chosen: `internal/lab/suite`. No job passes a wider one, which would otherwise start last. |

**Where the time goes.** Each part ran once through the runner, on 8 to 19 cores of a machine whose load was 40 to 120. So the times on the clock are too high.

| part | core-minutes held | used |
|---|---|---|
| groups, standby and faults, four cores each | 67 | 32 |
| other clusters, two cores each | 96 | 58 |
| tests in one process, under the race detector | 139 | 99 |
| the simulator and checkpoints, without it | 73 | 66 |
| 1,042 planted bugs | | 81 |
| models, and the other linters | 31 | about 25 |
| `make test` with an empty cache: lint, then tests | | 11 and 21 |

**Result.** Played with these times, the queue takes 1,192 s on 32 cores (`-forecast 32`). That counts a minute for each test without a record. Installing, `make test` and compiling come before it,
in perhaps five minutes. So the estimate is 25 minutes at worst, which misses the aim of 20.
A whole run of c9f0a976, on a fresh clone and a quiet machine with a warm build cache, took **23 minutes**, from 44: 116 s to install and lint, 160 s for `make test`, and 1,113 s for `make test-all`. Its jobs held 538 core-minutes, and used 387.

**Wrong guesses.** The large clusters were thought to be the cost, from 21 minutes at three at a time. With four cores each, their tests add up to 17 minutes, faults included, and most take seconds.
The cost is computing under the race detector: 20 core-minutes for simulator tests that also run without it, 19 for `quota`, 18 for `replica` and 12 for the log. Those are the next to cut.
Two cores are too few for a cluster with a crowd of Java clients: `TestLimiters` was refused as overloaded. Clusters now get three or four.

**Waste removed,** none of it measured by itself. Each round of faults linked the store again, and now all tests share two builds. A planted bug held its core while another ran their common control, for up to 250 s.
The test of the indexes read an index's links again for each page, which took 62 s under the race detector.

**Threads.** A pinned process would choose fewer threads than on the whole machine, and take other paths. So jobs get `GOMAXPROCS=8`, which is the most that the store uses by default.
