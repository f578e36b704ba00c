# 430. A check from outside, in the repository

The checker that [370](370-the-promises-after-the-mends.md) tells of was not in the repository, so nobody else could repeat its verdicts.
[test/outside](../test/outside/README.md) now does the same work. It was written by somebody who wrote none of the store, and adds users, TLS, tenants, gRPC,
the Go client and a second release. [The verdicts](../docs/internals/promised.md#verdicts) come from it.

## That it can fail

On a build of 617bf51, half a minute of it found the known wrong answers: an id that charged twice, a change that `WATCH` missed, two keys with one expiry that
ended apart, a pipeline out of order, a miscompiled script, a script that saw another's traces, a link that spent a budget, and `serve` deleting
somebody's file. On 59263eb it found the acknowledged write that two old disks lost, which was then a known issue.

## What it found

**A cold start no longer serves with four replicas (P4).** That is the price of surviving two old disks, which is now P97. P4 keeps its wording, and counts as broken.

**An addition can wait for the coordinator (P41).** With the coordinator frozen and elections put off, about one try in five got no answer. The cluster orders a barrier
about once a second, and no command commutes with one, so a barrier in flight explains it. That was not traced in each case. The episode now makes up to five tries, and the verdict names the exception.

## Its own mistakes

Each of these raised a false alarm or hid a fault, and was mended in the checker.

- A connection whose `WATCH` was refused went on being used. The store rightly had its next `EXEC` decline.
- The limit of "a century" is a hundred years of 366 days.
- A pipeline of 100,000 commands was given a minute in all. On a crowded machine, at small bounds and with hot keys, two replicas took longer. It now has as long as it moves.
- An episode began 0.1 s after a long outage, when a Go client was still waiting to redial, and its errors were blamed on the next fault.
- Replicas that were cut off wrote nothing, so no sector was garbled. The count "sectors garbled" showed that.

## What was run

Every node was its own process, on one machine that was far too crowded to judge speed.

RUNS

## Cost

Nothing in the store changed. The short round adds about a minute to `make test`. It passed with the race detector on one crowded core, and with the checker and its proxies stopped twice a second.
