# 1814. A restart, timed again

The aim of [1684](1684-where-a-restart-takes-its-time.md) is 3 s. These are single restarts of all five with 20 million keys, on one calm 32-core AMD machine. They follow only 3 s at the peak, where that entry's followed 25, so there are fewer deltas and ids to load.

| seconds | state | log | until the first write is answered |
|---|---|---|---|
| `norrland` | 1.5 | 0.75 | 2.7 |
| its threads never meet while they load | 1.7 | 1.0 | 3.0 |
| `metered` | 2.3 | 0.75 | **3.4** |
| its threads never meet | 2.4 | 0.8 | 3.4 |
| that, with 16 threads and not 8 | 2.2 | 0.9 | 3.5 |

**Neither design gained,** and both are only [switches](../experiments/waits/switches.patch). We had blamed the meetings, but five replicas already have 40 threads for 32 cores, and fill each other's gaps.

**The roofline.** A short key takes 0.3 to 0.36 µs to load, so five replicas need about a second of this whole machine. A fifth of that is clearing fresh memory, a quarter reading and folding, and a tenth hashing. Four fifths of the replay is the executor. The wait for other voters is 0.3 s, and could run while the state loads; that was not built.
