# 1250. The last timing, and the last checks

The store's code in these runs is that of the commit of [1044](bugs/1044-waiting-machines-kept-no-time.md). Only tests and documents have changed since.

## The timing

The code before all mends, 617bf51, took turns with it on a 32-core virtual machine that ran nothing else. There were two series of three turns.

```sh
SERIES="steady:norrland:20 peak:norrland:8 crowd:norrland:15" scripts/scenario series
```

| build | p50, ms | p99, ms | miss share | peak, thousands a second | on 40,000 connections: p99 | miss share |
|---|---|---|---|---|---|---|
| 617bf51 | 4.9, 4.6, 4.6 | 9.7, 9.0, 9.0 | 0.001% at most | 1,855, 1,935, 1,988 | not run | |
| now | 8.2, 8.7, 8.2 | 17.9, 19.5, 18.4 | 0.5, 1.2, 0.7% | 1,421, 1,389, 1,454 | 113, 117, 76 | 83, 85, 71% |

```sh
SERIES=steady:norrland:20 scripts/scenario series; make p99
```

| build | cores | p99, ms | `make p99`: baseline | checkpoint | catch-up |
|---|---|---|---|---|---|
| 617bf51 | 8.8, 8.4, 8.4 | 9.7, 9.0, 8.5 | 9.2, 8.7, 8.7 | 10.5, 9.7, 9.7 | 13.3, 12.3, 12.5 |
| now | 9.6, 9.7, 9.7 | 18.4, 19.5, 18.9 | 18.4, 18.4, 19.5 | 21.0, 20.5, 21.0 | 23.0, 22.0, 23.6 |

All six passed, with no wrong answer, and with 14 million counters exact. The ratio in a catch-up is lower than before only because the baseline has doubled.

## The checks

These shared one machine, and its cores were asked for several times over.

**From outside,** by a tester who wrote none of the store. `test/outside` passed with and without users, in 176 episodes, and showed only the known wait after a reboot. That tester's other rounds had
about 120 power cuts that dropped unsynced writes, and lost nothing. In the one with wrong clocks, keys ended up to 9.8 s late: a slow clock held back three replicas, while the other two ran on empty folders.
That is now a part of the known issue of slow clocks. It has no test of its own, and no mend was tried.

**The fault suite.** The targets `faults-brief`, `-hostile`, `-scripts`, `-sizes`, `-starts` and `-upgrade` passed, and so did the first half of `faults-fronts`.
`faults-long` passed 21 rounds, with some 1,500 faults and 30 million commands, and was then stopped for lack of time.

Three rounds failed, each by a limit of ten seconds, and none by a wrong answer. Around then their threads waited up to fifteen times as long as they ran. That is the likely cause, and it is not proven.

- Seeds 80101 and 80102, in the second half of `faults-fronts`: a polite tenant's pipeline had not ended. Nothing was refused.
- Seed 85002 of `faults-upkeep`: rot was found after eleven seconds, by a checkpoint and not by the scrub. The same seed passed in a second run of that target, on other cores.

**The simulator** passed `make sim` and `make sim-strict`.

**On slightly earlier code,** all 153 models passed, and each fuzzer ran for 100 s, which found [1130](bugs/1130-a-catalog-moved-an-index-past-the-last-chunk.md). A rehearsal of aimed power cuts passed too.

**Not run to the end on this code:** the other `make sim` and `make faults` targets, apart from their short forms in CI; 100,000 fresh seeds; the outage of 15 minutes; the twenty storms; and a machine of two cores.
