# 880. A sudden load was taken for an overload

**How it showed.** 14 to 21% of 300,000 commands a second on 40,000 connections were refused, though nobody retried. Found by a benchmark, on real processes ([entry 740](../740-what-the-later-mends-cost.md#on-40000-connections)).
[Entry 800](800-a-sudden-load-kept-being-refused.md) kept the verdict of overload from renewing itself, but the first one still came.

**The cause.** A verdict says that a user asks for more than the cluster can do, and it rested on the best rate that the process had seen. A quiet process has seen only the quiet rate.
On a busy host round trips are long, so its starting credit held the rate down, and the backlog grew just as it does before a full cluster. Also, 40 ms of excess was enough, which one hiccup of a busy host leaves.

**The mend.** A first verdict needs 200 ms of excess, and a trial. The credit is cut to a third for one round trip. If the rate holds, the cluster is full.
If it falls, the credit was the limit: it is allowed to grow, and the verdict is put off for half a second. Cutting, unlike raising, makes no queue for other users, and is what a right verdict would do next.

**Tries that lost.** A first draft guessed from the rate: under 1.3 or over 4 times the usual one, the verdict was put off. It passed the one known case, and refused up to 22,000 in 16 of 55 like it, with other quiet rates and round trips.
A cut all the way to the tight limit left a full cluster idle between packs, so that real storms were let off. So did a cut that went by the mean rate, which lags: `sim.TestAStormOfCommandsThatGoByTheTimeKeepsGoodputAndEnds` showed that.

**The tests.** `admit.TestASuddenLoadBelowCapacityIsNotRefused` was expected to fail, and now has 36 cases. `TestAReprieveOnlyPutsOffTheVerdictOnAStorm`, `TestATrialEndsThoughMoreThanItsLimitStaysInFlight`
and two cases of `TestBelowCapacityNothingIsRefused` are new, with four planted bugs. Entry 800's test now forces the wrong verdict that it is about.

**The cost.** A real overload is noticed later, and its callers wait meanwhile. At three times the capacity that is about 160 ms in a model. A slight one must first build up its 200 ms, which takes a second at a fifth over the capacity.
A trial that is wrong adds half a second, in which other users can be late. A trial itself loses up to two thirds of one round trip's answers, if the credit was the limit.

## The runs

As in entry 740, the code before all mends took turns with this, on a 32-core virtual machine. The build had all mends up to this one and entry 881's, but its trial still cut by the mean rate.

```sh
SERIES="steady:norrland:20 peak:norrland:8 crowd:norrland:15" scripts/scenario series
```

| build | p50, ms | p99, ms | miss share | peak, thousands a second | on 40,000 connections: p50 | p99 | refused | the host took there |
|---|---|---|---|---|---|---|---|---|
| 617bf51 | 5.6 | 14.1 | 0.4% | 1,484 | 84 | 918 | 6.1% | 9.8% |
| the mend | 9.2 | 21.5 | 2.1% | 1,402 | 48 | 184 | 0 | 1.0% |
| 617bf51 | 4.6 | 9.2 | 0 | 1,966 | 14 | 70 | 0.5% | 0.6% |
| the mend | 8.2 | 18.9 | 0.9% | 1,434 | 31 | 139 | 0 | 0.8% |
| 617bf51 | 4.7 | 9.2 | 0 | 1,851 | 11 | 57 | 0 | 0.3% |
| the mend | 8.5 | 20.0 | 1.3% | 1,375 | 28 | 135 | 0.4% | 0.3% |

So no more is refused than before all mends. The 0.4% were all in the first second: a trial can be wrong, and this machine is at its limit. No answer was wrong.

The steady p99 is higher than in entry 740. That is not this mend's cost: a build of the same hour without it gave 18.4 and 19.5 ms, and 46 on a busy host. About 2 ms of the rise were later traced to [entry 822](822-a-frozen-machine-asks-for-the-time.md).
In three earlier turns the first draft refused 1.7%, 0 and 0, and 617bf51 refused 27%, 40% and 0, while the host took 4, 8 and 1.5%.

**A limit that was raised.** `TestASteadyLoadThatComesInBunchesIsNoStorm` required a verdict after 8 intervals. It now requires the suspicion by then, and the verdict after 25. No load can be judged after 8 and yet be waited out for 200 ms. It has since [got its limit back](1110-strict-tests-had-been-loosened.md), and is expected to fail.
