# 430. A check from outside, in the repository

The checker that [370](370-the-promises-after-the-mends.md) tells of was not in the repository, so nobody else could repeat its verdicts.
[test/outside](../test/outside/README.md) now does the same work. It was written by somebody who wrote none of the store, and adds users, TLS, tenants, gRPC,
the Go client and a second release. [The verdicts](../docs/internals/promises.md) come from it.

[Entry 701](bugs/701-loosened-checks-from-outside-reviewed.md) reviews the checks that were changed after they had failed.

## That it can fail

On a build of 617bf51, half a minute of it found the known wrong answers: an id that charged twice, a change that `WATCH` missed, two keys with one expiry that
ended apart, a pipeline out of order, a miscompiled script, a script that saw another's traces, a link that spent a budget, and `serve` deleting
somebody's file. On 59263eb it found the acknowledged write that two old disks lost, which was then a known issue.

## What it found

**A cold start no longer serves with four replicas (P4).** That is the price of surviving two old disks, which is now P97. P4 keeps its wording, and counts as broken.

**An addition can wait for the coordinator (P41).** With the coordinator frozen and elections put off, about one try in five got no answer. The cluster orders a barrier
about once a second, and no command commutes with one, so a barrier in flight explains it. That was not traced in each case. The episode now makes up to five tries, and the verdict names the exception.

**A repeat that arrives just after its id has ended got `TRYAGAIN`,** with no fault. It showed as 16 errors behind edges and the Go client in the last round, which were counted against P36 and P42.
That [is mended](bugs/680-a-repeat-was-refused-as-its-id-ended.md), and the checker counts such a refusal as any other.

## Its own mistakes

Each of these raised a false alarm or hid a fault, and was mended in the checker.

- A connection whose `WATCH` was refused went on being used. The store rightly had its next `EXEC` decline.
- The limit of "a century" is a hundred years of 366 days.
- A pipeline of 100,000 commands was given a minute in all. On a crowded machine, at small bounds and with hot keys, two replicas took longer. It now has as long as it moves.
- An episode began 0.1 s after a long outage, when a Go client was still waiting to redial, and its errors were blamed on the next fault.
- Replicas that were cut off wrote nothing, so no sector was garbled. The count "sectors garbled" showed that.

## What was run

Every node was its own process, on one machine that was far too crowded to judge speed.

| commits | checker | rounds | episodes | broken, beside P4 |
|---|---|---|---|---|
| 59263eb | the one of 370 | 3 | 166 | |
| b016aa2 to cad00d1 | this one: plain, with TLS, with two releases, at the least bounds, and at 1 GiB | 6 | 404 | only the false alarms above |
| cad00d1 | the one of 370, with one clock always wrong | 1 | 65 | |
| 468e0c9 | this one, plain and with TLS | 2 | 91 | the refused repeats |

Four of this checker's rounds were timed. In all eight, the search gave up on 17 groups of some 52,000.

In between, the fault suite passed its strict starts with 25 power cuts on volumes, its upkeep, its sizes, and `TestShort`, `TestHostile` and `TestShares`.
So did `scripts/power-cuts rehearse`, which kills and cuts no power, and the tests of the documents, of upgrades and against Redis.

A soak of 15 minutes had no wrong answer, but **failed** its test of growth: one replica went from 99 to 115 MiB of memory, and from 9.0 to 10.2 MiB of files.
It had been wiped just before the first measurement, and a replica took five minutes to level off. The one that was never restarted stayed at 109 MiB for the last ten. The whole hour was not run.

## Cost

Nothing in the store changed. The short round adds about a minute to `make test`. It passed with the race detector on one crowded core, and with the checker and its proxies stopped twice a second.
