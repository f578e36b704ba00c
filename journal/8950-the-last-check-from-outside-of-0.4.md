# 8950. The last check from outside of 0.4

Somebody who wrote neither the store nor the check ran these rounds. Each had six cores, on a machine with other work. Each was run once.

**No round broke a promise, and no search gave up.** We also searched the logs of the first four, and no line says that states differ. That is too few rounds to close the known issue K52.

| commit | kind | seed | episodes | replies: groups of keys | accounts | tallies | verdict |
|---|---|---|---|---|---|---|---|
| 2e8088db | plain | 8951 | all 104 | 556,351 | 112,187 | 4,617,291 | passed |
| 2e8088db | secure | 8952 | all 110 | 459,437 | 120,434 | 4,821,139 | passed |
| 1b8c7111 | plain | 8953 | all 104 | 627,491 | 119,924 | 4,959,513 | passed |
| 1b8c7111 | secure | 8954 | 72 of 110 | 189,038 | 50,627 | 2,126,841 | passed |
| 1b8c7111 | `-groups` | 8955 | two splits, one change | not counted | 3,064 | none | passed |

A whole round took 14 to 18 minutes, and 1b8c7111 has the last change of the product. There was no time for a whole secure round of it. Its episodes were most of those on overload and tenants, some crashes, cuts and changes of voters, and then the shortest.

The demo passed on a fresh clone of 1b8c7111: 539,076 requests, none failed, and 240,010 counters were exact. `TestUpgrades` passed in CI on 793509db, and was not run again.

## The promises that no round judged

The rounds gave a verdict on 118 of the 179 numbered promises. [The list of promises](../docs/internals/promises.md) names other checks for most of these 61.

| subject | promises |
|---|---|
| speed, scale and months of uptime | P39, P46, P53, P96 |
| flipped bits, forks and failing syncs | P74, P103, P104 |
| bounds, full stores and fairness | P54, P56, P61, P105 to P107, P110, P119, P155, P177, P188 |
| upgrades, and other numbers of replicas | P72, P73, P108, P113 |
| followers, groups and new voters' clocks | P120 to P124, P126, P127, P134, P142, P143, P194 |
| events, scripts, scans and lapses | P109, P162, P163, P176, P178 to P184 |
| clients, retries and protocols | P112, P114, P170 to P174, P185 to P187, P193 |
| tools and documents | P78, P128, P189 to P192 |

That list names the episode `storm` for P56 and P106, but it files its verdicts under P57. It judges that requests succeed two seconds after a storm, and not how many do during one. No round plays a storm of HTTP dials on purpose, or cuts power. All ran as root.

## The search of accounts, read again

**The rewrite of [8500](8500-the-long-checks-on-0.4.md), commit 9db51eaa, cannot make the search accept a wrong history.** Its foresight only leaves orders out. The times that it adds lie between the same bounds as before, and the model must still give every reply. The check from outside and `tallyhouse check` both fail a history that is undecided.

We also drew 40 histories of each kind below. Each had eleven charges, about four of them lost. The costs were distinct powers of three, so that no choice of lost charges could explain a planted fault. The patience was 3,000.

| planted | held | wrong | undecided |
|---|---|---|---|
| nothing | 39 | 0 | 1 |
| a lost charge ran twice | 0 | 17 | 23 |
| an answered charge never ran | 0 | 38 | 2 |
| a refused charge ran | 0 | 38 | 2 |
| a charge was seen before it was sent | 0 | 39 | 1 |
| a charge was seen, and then undone | 0 | 38 | 2 |
| a read was stale | 0 | 39 | 1 |
| a statement changed | 0 | 29 | 11 |

So a history that is undecided may well have a double charge, and must be traced.

## The changes of 8900, read again

The [changes to the decoy and the credit](8900-a-decoy-that-needs-no-privilege.md) decide only who is let in, and touch no answer. Each of their two new tests fails without its mend.

**The changed `TestAStormNeedsUsersWhoGiveUpAndEndsWithItsCrowd` was less strict than before.** Its guests stopped leaving when the crowd went, and that alone now ends a storm. So the whole package passed even if the share of dials that is kept out never fell, which the old test caught. Now guests leave throughout, and the test catches that again.
No test of the package notices if keeping dials out stops prolonging a storm. The old test did not either.
