# 4710. The fuzzers, and cleanup on `metered`

## The fuzzers

All 32 ran for three minutes each, and not the usual ten, on d14507f6 and crowded cores. One failed.

`FuzzParseFrame` found a relayed frame that is accepted with a byte too many. Its inner frame is of an unknown format, which is left unread on purpose. The test already passed such a frame by when it is not relayed, and now does so when it is. The input is kept as a case.

## p99 in cleanup

On `metered` a checkpoint nearly always runs, so the baseline is a build that saves nothing. `WORKLOAD=metered RATE=300000 OWN_CORES=4 ROUNDS=1 scripts/cleanup` ran on a calm machine of 32 cores, on 0.2 and on 4199a1f8 in turn.

| | baseline p99, ms | just filled | in merges | in a backup |
|---|---|---|---|---|
| 0.2 | 20.0 | 0.95x | 1.11x | 0.97x |
| 4199a1f8 | 15.6 | 1.19x | 1.32x | 1.59x |
| 0.2 | 15.4 | 1.23x | 1.40x | 1.40x |
| 4199a1f8 | no result | | | |
| 0.2 | 14.1 | 1.35x | 1.38x | **4.85x** |
| 4199a1f8 | 18.9 | 1.09x | 1.09x | 1.14x |

No request failed in those five. The run without a result was cut off after 225 s, where the others took 196 to 208. Why it was slower is not known.

Before that, `make p99` passed in none of three runs, on a host that took 12%, 9% and 2.4% of the cores' time. It gave 1.19x, 2.19x and 1.19x in a checkpoint, and 1.49x, 2.49x and 1.38x in catch-ups. Its counters were exact.

On a calm machine it then passed in all of three runs on 41461096, in turn with 0.2, with exact counters.

| | in a checkpoint | in catch-ups | fast path |
|---|---|---|---|
| 0.2 | 1.02x, 1.09x, 1.07x | 1.20x, 1.30x, 1.24x | 41 to 42% |
| 41461096 | 1.02x, 1.28x, 1.07x | 1.15x, 1.67x, 1.33x | 14 to 15% |
