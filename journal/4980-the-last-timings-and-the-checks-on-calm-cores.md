# 4980. The last timings, and the checks on calm cores

All of this ran on a calm machine of 32 cores. The mends after f16f547e were not timed.

## Against 0.2

`go run ./test/benchmarks measure` ran on 0.2 (7a5f177f) and on f16f547e in turn, three times each. These are all the runs, in their order. No answer was wrong, and no request failed. The host took 0.49% of the cores' time in 0.2's first run, and at most 0.14% in the others.

| | | p50, ms | p99, ms | miss share, % | peak, thousands a second | cores |
|---|---|---|---|---|---|---|
| `metered` | 0.2 | 12, 7.8, 11 | 33.8, 20, 27.6 | 9.7, 0.98, 5.3 | 524, 605, 535 | 14.7, 12.5, 14.1 |
| | f16f547e | 10, 11, 9.5 | 25.6, 30.2, 24.1 | 3.7, 7.3, 2.7 | 545, 555, 569 | 13.5, 14.0, 13.2 |
| `norrland` | 0.2 | 6.5, 5.5, 5.1 | 17.9, 79.9, 10.8 | 0.54, 1.7, 0.0029 | 914, 1076, 947 | 10.7, 10.6, 10.3 |
| | f16f547e | 5.8, 5.9, 5.5 | 13.1, 13.6, 11.8 | 0.044, 0.14, 0.0071 | 944, 916, 946 | 10.3, 10.3, 10.1 |

Every new median lies within 0.2's range, so these runs show neither a cost nor a gain there. That range is wide, and could hide a tenth. The page's figures are worse than those of 19cdc099 that they replace, but so are most of 0.2's on this machine.

With replicas frozen in turn, the new commit missed more in every run: 0.13, 0.27 and 0.22%, against 0.066, 0.045 and 0.035%. So it misses the target of 0.1%, which 0.2 met. The cause was not traced.

## Retry storms

`make storms` ran once, on 6e513aab, and **7 of 20** ended within two seconds: 3 of 5 `crowd`, 2 of 5 `gateways`, 2 of 4 `redis`, 0 of 4 `http` and 0 of 2 `grpc`. [Entry 515](515-twenty-storms.md) had 9, 12 and 10, with folders in memory. Version 0.2 was not run, so whether this got worse is not known.

Both `grpc` storms, `crowd/replicas/stall` and `http/edge1/stall` had at most 6% in time for all five seconds after their cause.

## The check from outside

All rounds were of 93f30a26. The first three are those of `make outside`. The others were played to capture a failing group.

| rounds | cores for each | result | groups held, broken, undecided |
|---|---|---|---|
| plain | 10 | **failed** | 11,855, 1, 1 |
| `-secure` | 10 | **failed** | 10,340, 6, 2 |
| `-groups` | 10 | passed | |
| five of three minutes and five episodes, three of them secure | 6 to 8 | a secure one **broke P36**, and its text was not kept | 10,365, 0, 0 |
| three more `-secure` | 8 | all **failed** | 23,541, 5, 3 |
| one more plain | 8 | passed | 8,598, 0, 0 |

The five broken groups of the later rounds were all in the full share. A judge that lets a settle of nothing leave its name open explained each. So they fit the known issue "A late reserve can open after a settle that had no room", which the real judge reports under P7, P13, P19 and others.

**Three groups of the first rounds are not explained,** and their records were not kept. In each, the search stopped at a `TH.SETTLE` that found no hold. For two, one of them in the plain round, the judge said that only a refused command that ran would explain them (P27). The same known issue may be behind them, but that was not shown. The other four stopped at a reserve in the full share.
