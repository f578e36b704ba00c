# 515. Twenty storms

The promise is that service is normal within 2 s of a storm's cause, for stock clients that name no deadline, at up to 80% of the capacity. The fault suite allows ten seconds, and plays one kind of caller. So [`make storms`](../test/storms/main.go) now plays twenty storms against real processes. It found the bugs of entries [510](510-callers-that-dial-again.md), [511](511-grpc-calls-served-after-their-resets.md), [513](513-a-line-that-went-round-among-the-writers.md) and [514](514-a-verdict-that-came-late-and-renewed-itself.md), and showed that of [512](512-gateways-that-begin-with-a-backlog.md).

| callers | connections | give up after | and then |
|---|---|---|---|
| `crowd` | 4,000 | 20 ms | retry on another of them |
| `gateways` | 30 | 250 ms | the same; and they keep their requests while disconnected |
| `redis`: 40 of go-redis | up to 4,000 | 100 ms | close, and dial again |
| `http`: 40 of `net/http` | up to 16,000 | 100 ms | the same |
| `grpc`: 40 of grpc-go | 40 | 100 ms | reset the stream |

All try twice more, at once. The causes are a `stall` of all three replicas for 2 s, a `pause` of the edge for 300 ms, a `surge` to three times the capacity for 2 s, and a `restart` of the edge after 1 s. The capacity is the highest rate at which 99% are answered in time, measured just before. A storm has ended if, in each of the third to fifth seconds after its cause, 99% are answered, and 95% in time.

## The runs

These were on a calm machine with 32 cores, and folders in memory.

The first had the mends of entries 510 to 512 in draft, and **9 of 20** ended: 3 of 5 `crowd`, 1 of 5 `gateways`, 4 of 4 `redis`, 0 of 4 `http`, and 1 of 2 `grpc`. The callers were themselves over a second late in two that lasted.

In the second, with entry 513 and the first half of 514, **12 of 20** ended: 5 of 5 `crowd`, 2 of 5 `gateways`, 4 of 4 `redis`, 0 of 4 `http`, and 1 of 2 `grpc`.
