# 4106. Three more lobbies

**The problem.** Storms of HTTP clients outlast their cause, and [2100](../2100-cheaper-dials-and-quiet-addresses.md) left two designs untimed. **They still last.**

Each ran three times, in turn with the product, on a calm machine with 32 cores: `make storms ARGS='-only http/edge1 -rate 15200'`. That rate is 2100's; the capacity was not measured again.
A cell has the percent that were in time in the fifth second after the cause, for each run. The code is [lobby-sheds.patch](../../experiments/storms/lobby-sheds.patch).

| | `stall` | `surge` |
|---|---|---|
| the product | 0, 0, 0 | 0, 0, 0 |
| `shed`: a full lobby closes its oldest guest | 0, 0, 0 | 1, 0, 0 |
| `flush`: it closes them all | 0, 0, 0 | 0, 0, 0 |
| `shed` and `wide` | 10, 0, 0 | 1, 1, 1 |
| `flush` and `wide` | 6, 12, 9 | 100, 8, 0 |
| `ration` and `wide` | 5, 14, 8 | 42, 1, 10 |

`wide` lets 32 wait for their first turn, and gives the oldest one turn in 32. `ration` gives accepting and sweeping at most half of the time.
One storm of 30 ended, so none was kept. The wrong guess was that stale dials in the kernel's queue keep a storm going: emptying it changed nothing by itself.

**Not tried.** Only [refusing dials](../1874-refusing-dials.md) has ended storms, and it refused everybody. A second socket on the same port, with a filter that steers the storm's addresses to it, could be reset without touching the others.
