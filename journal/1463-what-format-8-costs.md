# 1463. What the mends of format 8 cost

Version 0.1 took turns with 20cb7cc0, which has the tombstones, the claims and the time in the votes. The machine had 32 AMD cores and ran nothing else. Each cell has three runs, in order.

```sh
WORKLOAD=metered SERIES="steady:metered:12 saturated:metered:8" scripts/scenario series   # and likewise norrland
```

| through four edges | 0.1 | format 8 |
|---|---|---|
| `norrland` at 300,000 a second: p50, ms | 9.2, 9.5*, 7.8 | 7.6, 12.5*, 7.7* |
| p99, ms | 21, 57*, 18 | 16, 29*, 41* |
| miss share, % | 1.3, 11*, 0.73 | 0.12, 12*, 6.9* |
| its peak, thousands a second | 680, 598*, 720 | 713, 646, 711 |
| `metered` at 300,000 a second: p50, ms | 39, 29, 27* | 54, 459*, 201* |
| p99, ms | 123, 96, 197* | 172, 1,016*, 770* |
| miss share, % | 90, 80, 71* | 97, 100*, 99* |
| its peak, thousands a second | 306, 324, 351 | 302, 267, 297 |

In the runs marked *, the host took 2 to 10% of the cores' time. No answer was wrong. In the worst run of `metered`, 2,993 commands failed.

**`norrland` has gained a little,** as one round trip less would suggest. Three calm runs of f950344c gave a p99 of 15 to 17 ms, where 0.1's calm runs gave 18 to 21.

**A late command needs the coordinator, even if it commutes.** `TestCommutingCommandsNeedNoCoordinator` freezes the coordinator and forbids an election for an hour. It failed under the race detector on a machine with three times as many runnable threads as cores: each replica's second or third addition got `UNKNOWN`. A batch that is 30 ms late gets no clean votes, which is the likely cause. The test is unchanged, and now runs alone. The known issue about commuting commands says so.

**`metered` has lost about a tenth of its peak.** On this machine that peak is the brief's rate, so the loss shows as a queue. It has not been profiled, and the mends were not timed one by one. The first suspect is the tombstones, which keep each settled hold ten seconds longer and look its name up in each reserve.
