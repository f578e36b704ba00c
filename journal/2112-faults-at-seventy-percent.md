# 2112. Faults at 70% of the peak

**The aim** is a miss share of 0.1%. **It is missed, and already with no fault.**

With [scenarios.patch](../experiments/failover/scenarios.patch), `SCALE=0.05 scripts/scenario strikes` ran once for each workload on one 32-core machine, at 70% of a peak that had just been measured for 4 s. This was before 1f4c5730 made `metered` cheaper. A cell is the share of the requests that were missed in the second after the event.

| | `norrland`, 685,000 a second | `metered`, 303,000 |
|---|---|---|
| the host took | 6.9% | 4.7% |
| no fault | 18% | 27% |
| the coordinator is killed | 21% | 43% |
| it is frozen; and thawed | 10%; 30% | 24%; 28% |
| it runs for 2 ms in every 6 | 8% | 93%, with waits of 1.2 s |
| a rolling restart's stops | 8 to 100%, with waits of 1.7 s | 8 to 22% |
| commands that failed in the run | 667,501 | 15,184 |

The load ended before the last restarts. Those of `norrland` brought an overload of about eight seconds, which was not traced. With two replicas down, `metered` at 350,000 missed 79 and 98%, beside 41 and 56% with none. No answer was wrong in any run.

**The roofline.** 0.1% of ten seconds is 10 ms of traffic. At 70% of the peak, a stall that outlasts the deadline by *t* makes *t* / 0.3 of traffic late. So a fault may add only 3 ms beyond the deadline, or stall for about 17 ms if the usual wait is 6.
A silence of 8 ms and an election could just fit. But the usual wait here is 10 to 15 ms, and that is what limits it.

## Designs

| | in the simulator | with real processes |
|---|---|---|
| a coordinator that lags is given up after 50 ms, and not a second ([lagging.patch](../experiments/failover/lagging.patch)) | the longest wait behind one with a third of the needed speed falls from 508 ms to 65, and stalls cause no more elections | in three slow spells of `metered` at 350,000, the longest wait was 311 ms against 475, and as many were missed |
| a head start of 8 ms in an election, and not 50 | [no difference](2110-rarer-elections-cost-more.md) | not run |

**Neither is in the product.** The first is worth finishing. It passed 320 seeds, but its one run of `test/upgrade` failed: during the rollback a Go client got `LOADING` where `OOM` was due. The machine's load was over 200, and we did not find out whether the patch was the cause.
