# 800. A sudden load kept being refused

**How it showed.** In [entry 740](../740-what-the-later-mends-cost.md#on-40000-connections), 14 to 21% of 300,000 commands a second on 40,000 connections were refused, though nobody retried.

**The cause.** We traced the edges' credit. The peak before the run only left them idle. While the connections opened they measured a usual rate of 1,000 to 9,000 a second, and were then asked for 75,000.
On a busy machine that could bring a verdict of overload. The tight limit then fell from 1,024 to between 32 and 500, since round trips stayed at 7 to 15 ms however little was sent.
The guard against that asks whether the rate is under the usual one, which it was not. So the rate stayed near 15,000, that became the best rate, and the load passed it after every verdict.

That guard is older than the mends. We did not find which of them makes the first verdict likelier; they do cost processor time.

**The mend.** The backlog's own best rate is now kept in an overload too. A round trip that has been accepted as slow does not fade while the limit grows without lengthening it.
And for a second after a leap to four times the usual rate, the limit stays at the starting credit or more.

**Tries that lost.** Loose credit for 400 ms after a leap made another user late in the model. Without the starting credit, the other two changes left 28,000 to 88,000 refused in runs like those below.

## The runs

Each edge was given one verdict as its load of 75,000 a second began, and ran for six seconds on 32 shared cores. Before the mend, the other three edges ran trial versions.

| build | core-seconds lost to the host | thousands refused, by edge |
|---|---|---|
| before, four runs | 11; 5; 4; 6 | 343; 133; 95; 175 |
| the mend | 2 | 18, 6, 3, 21 |
| the mend | 2 | 12, 16, 59, 7 |
| the mend | 12 | 5, 23, 59, 17 |
| the mend | 15 | 59, 109, 83, 172 |
| the mend | 31 | 47, 76, 138, 39 |
| the mend | 44 | 163, 181, 114, 138 |

**Still open.** The first verdict still comes, and where the host takes much, refusals go on for seconds. The machine may then really be short of capacity.
`admit.TestASuddenLoadBelowCapacityIsNotRefused` is expected to fail. Entry 740's own runs were not repeated.

**The tests.** `admit.TestAVerdictOnASuddenLoadDoesNotRenewItself` and `TestALeapKeepsTheStartingCreditForASecond`, with three planted bugs.

**The cost.** In a real storm at a quiet process, a slow cluster holds the starting credit for a second, so hurried callers of any user can be late for that long.
A storm's credit may also stay looser than before. The models' limits hold, but `make storms` has not been run since.
