# 515. Twenty storms

The promise is that service is normal within 2 s of a storm's cause, for stock clients that name no deadline, at up to 80% of the capacity. The fault suite allows ten seconds, and plays one kind of caller. So [`make storms`](../test/storms/main.go) now plays twenty storms against real processes. It found the bugs of entries [510](bugs/510-callers-that-dial-again.md), [511](bugs/511-grpc-calls-served-after-their-resets.md), [513](bugs/513-a-line-that-went-round-among-the-writers.md) and [514](bugs/514-a-verdict-that-came-late-and-renewed-itself.md), and showed that of [512](bugs/512-gateways-that-begin-with-a-backlog.md).

| callers | connections | give up after | and then |
|---|---|---|---|
| `crowd` | 4,000 | 20 ms | retry on another of them |
| `gateways` | 30 | 250 ms | the same; and they keep their requests while disconnected |
| `redis`: 40 of go-redis | up to 4,000 | 100 ms | close, and dial again |
| `http`: 40 of `net/http` | up to 16,000 | 100 ms | the same |
| `grpc`: 40 of grpc-go | 40 | 100 ms | reset the stream |

All try twice more, at once. The causes are a `stall` of all three replicas for 2 s, a `pause` of the edge for 300 ms, a `surge` to three times the capacity for 2 s, and a `restart` of the edge after 1 s. The capacity is the highest rate at which 99% are answered in time, measured just before. A storm has ended if, in each of the third to fifth seconds after its cause, 99% are answered, and 95% in time.

## The runs

These were on a machine with 32 cores that ran nothing else, with folders in memory, two storms at a time, and a build without the profile. **The goal of 20 in 20 is not met.** Results near the capacity differ much from run to run, and a start that was not calm was played again at four fifths of its load.

The first had the mends of entries 510 to 512 in draft, and **9 of 20** ended: 3 of 5 `crowd`, 1 of 5 `gateways`, 4 of 4 `redis`, 0 of 4 `http`, and 1 of 2 `grpc`. The callers were themselves over a second late in two that lasted.

In the second, which had the rules of entries 510 to 514 as they are now, **12 of 20** ended: 5 of 5 `crowd`, 2 of 5 `gateways`, 4 of 4 `redis`, 0 of 4 `http`, and 1 of 2 `grpc`.

In a third, with two further changes and a busier host beneath, **10 of 20** ended: 3 of 5 `crowd`, 3 of 5 `gateways`, 2 of 4 `redis`, 0 of 4 `http`, and 2 of 2 `grpc`. One change closed waiting HTTP connections (entry 510), and the other loosened an overload (entry 514).

Eight storms were then played at fixed rates, each with and without the second change and HTTP's wait for the poller. Nine of those sixteen starts were not calm. With them 0 of 3 ended, and without them 2 of 4; both `redis` and both `http` storms lasted. So both changes were taken out again. The wait for the poller stays, since the one HTTP storm did better with it.

## The cost

The storms changed nothing in the store, and each mend's entry has its own cost. [Entry 740](740-what-the-later-mends-cost.md) measured them together with others: p99 rose by about a tenth, and the peak fell by 6%.
Playing all twenty takes about ten minutes of a calm machine with 20 cores, so CI does not. [Entry 881](bugs/881-http-callers-were-kept-short-of-connections.md) follows up the suspicion below.

## For whoever goes on

Entries [720](bugs/720-a-slight-overload-was-taken-for-bunches.md), [721](bugs/721-a-busy-edge-let-few-connections-in.md) and [723](bugs/723-idle-http-connections-took-a-quarter-of-a-core.md) came after those runs, and the twenty have not been played since. Two were, on four cores of a busy host, with callers that were 50 to 330 ms late. `redis/edge1/stall` ended four times in four after entry 721, twice only at a lower load after a start that was not calm; before it, twice in three. `http/edge1/stall` lasted three times in three, at 4,000 to 4,500 a second.

One of the HTTP storms was watched. The edge used 55% of its core before the stall, and never over 86% after it. The port's queue was short for about three seconds, in which the edge went from under 400 connections to 2,900. So **the edge had time to spare while calls were late**, and its callers were short of connections. That points at the short queue itself: the kernel ignores a dial for a second, its caller gives up after 100 ms, and the ignored dials come back together. This is one sample, with callers that were short of time themselves, and no proof. A door that widens as soon as the thread has time to spare is worth a try. The gateways' storms were not profiled.

No test in CI shows these real storms. It would need a calm machine to find the capacity, and even there the same storm may end or last. A test that is expected to fail would then fail by chance. `make storms ARGS='-only http'` has shown the bug in every run.
