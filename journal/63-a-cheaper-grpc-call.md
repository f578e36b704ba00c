# 63. A cheaper gRPC call

**The problem.** A call from Envoy cost an edge about 110 µs, many times what a RESP command does, and nobody knew how many an edge could answer. The aim was half.

**How we measured.** [envoy-load](../experiments/envoy-load) calls one edge as Envoy does: eight HTTP/2 connections, Envoy's headers, a deadline, and one to three descriptors on Zipf keys. It requires every key to count down from its limit one hit at a time, and no verdict was wrong in any run that finished. The edge was pinned to four cores, and five replicas and the generator to four others. **Other work shared all of those cores** (load 40 to 75 on 32), so waits say little and CPU varies by a third from run to run. Builds ran in turn, for 3 s each, without a compiler profile.

**Where it went at e883ede.** Our own handler, from the credential to the response, was 14% of the profile. The edge's loop was 6%. The rest was grpc-go and what it causes: a goroutine whose stack grows, a timer, a chain of contexts and three queued frames for each call, and their garbage.

## Options

The edge's CPU for a call, in µs, with 32 calls in flight on each connection:

| | three runs |
|---|---|
| e883ede | 135, 106, 127 |
| [grpc-go with stream workers and static windows](../experiments/envoy-load/grpc-go-options.patch) | 124, 138, 105 |
| that, with `GOGC=1600` | 81, 86, 99 |
| **our own server on x/net/http2's Framer** | **49, 34, 41** |

The options alone gained nothing that we could see. Collecting a sixteenth as often gained under a third, and would break the bound on an edge's memory. We did not go on to tune the handler and the codec under grpc-go: together they were about 30% of what remained, so even if they were free we would barely have reached half.

So we wrote the server, package `front/envoy/rpc`. It is about 1,150 lines, and takes the place of 350 that guessed from outside how much grpc-go was holding. Frames, HPACK and protobuf are still the libraries'. A connection has two goroutines and one port. The calls that one read brings go to the backend in one pack, and the answers that have gathered leave in one write.

**The price** is that HTTP/2's known attacks are now ours to withstand: resetting streams at once, endless or expanding headers, floods of pings or settings from a client that does not read, and windows that never open. The package's comment gives the four limits that cover them, each has a test, and the frames are fuzzed. Unlike grpc-go it has no compression and no client streams, does not hang up on a client that pings often, and runs no timer for a deadline: the backend refuses what is late, and the client resets what it has given up on.

## The result

| µs for a call | e883ede | c174e6e, or just after | ratio of medians |
|---|---|---|---|
| 256 in flight on each connection | 121, 122, 115 | 34, 26, 24 | 0.22 |
| with TLS and users | 111, 111, 97 | 33, 29, 33 | 0.29 |
| 32 in flight on each | 135, 106, 127 | 49, 34, 41 | 0.32 |
| with TLS and users | 152, 125, 157 | 45, 36, 42 | 0.28 |
| 10,000 a second, open loop | 132, 128, 154 | 81, 88, 87 | **0.66** |
| with TLS and users | 131, 148, 171 | 75, 93, 99 | **0.63** |
| 20,000 a second, with TLS and users | 145, and two runs that refused most calls | 72, 81, 71 | 0.50, from one run |

**A lightly loaded edge misses the half.** At 10,000 a second each call has a read, a write and several wake-ups to itself. Half of that profile is the scheduler and system calls, and the generator, which does little else, pays 42 µs.

| calls a second, closed loop | e883ede | c174e6e, or just after |
|---|---|---|
| four shared cores | 28,400, 30,700, 26,700 | 51,500, 49,100, 61,300 |
| with TLS and users | 33,100, 33,500, 36,700 | 49,700, 48,000, 54,500 |
| one shared core, of which it got about 60 to 95% | 7,000, 10,200, 11,300 | 18,200, 14,700, 19,500 |
| with TLS and users | 8,200, 7,600, 10,600 | 22,900, 20,000, 23,500 |
| two shared cores, and one replica | | 66,100, 77,400, 64,200 |
| with TLS and users | | 69,300, 82,700, 51,300 |

In the first two rows e883ede used 3 to 3.8 of its cores, and the new edge under 1.8, so its own ceiling is higher than they show. The rate at which 99% are answered in 20 ms could not be found on this host, where 10,000 a second already missed 3%.

## What failed, and what was not needed

- **[Reading each busy connection once a millisecond](../experiments/envoy-load/paced-reads.patch)** was meant to share the wake-ups. At 10,000 a second it cost 108, 96 and 78 µs against 82, 84 and 94; at 20,000, with three replicas, 70, 47 and 66 against 69, 68 and 69. That is no gain worth a pacer.
- **We expected the credential to matter**, and meant to check it once for a connection. The runs with users cannot be told from those without, so every call is still checked, and revocation needs no code.
- **The rules, the metrics and the codec** are as they were. Decoding and encoding are now about a ninth of a call, which is not worth a parser of our own.

## A review by somebody who did not write it

HTTP/2's known attacks found nothing: resets at once or provoked, endless and expanding headers, floods from a client that does not read, closed or overflowing windows, padding, and misused stream ids. The holes were beside the framing, mostly where something that used to end with a call's goroutine now lasts as long as the connection. Each has a test that failed first.

| hole | measured | mend |
|---|---|---|
| Protobuf skips nested groups by recursion, now on the connection's own goroutine. A health check needs no credential. | 10 KB left 1 MB of stack on each connection, until the collector shrank it. | A walk over the request before decoding refuses groups, which proto3 lacks. |
| A request was decoded before it was charged, and then charged by its length alone. | 256 KiB of empty entries took 21 MB, and passed with a pool of 4 MiB. | The same walk counts the parts, and the call pays for them first. |
| Go's maps do not shrink, and a connection has three with an entry for each call. | After a burst of 4,096, a connection that paid for one call held 490 KB. | `limit.Map` copies itself when an eighth is left. Charging for the peak would have kept idle connections in the pool for ever. |
| A client could give its calls any age, which admission takes for the edge's own backlog: by sending the request long after its headers, by not reading, or through a second round. | A call reached the handler 30 s old. We did not go on to show other users refused. | Age counts from the last moment that the client could choose. A late request and a second round keep their deadline. |
| What was not gRPC got HTTP status 200, where grpc-go said 415 or 405. | A probe or an authorizing proxy on the wrong port would take it for a yes. | 415 and 405. |

**`TestHitsCountAfterEnvoyStopsWaiting` had lost some strictness.** At e883ede the caller had certainly gone before the charge, and the count was exact after each call. The rewrite left the order of reset and charge to chance, on a backend that never queues, and polled for a count that an overcharge also passes through. It did catch a planted bug that drops a call whose reset is in the same read (20 runs of 20). It missed one that skips the second round after a reset, as the first version would have. Now a gate holds the commands until the reset is handled, the count is exact after each call, and both bugs are caught every time.

**Usage reports and deadlines.** At e883ede the documents said that a call is charged even if Envoy has stopped waiting. Now that holds only for what was sent on. The change is deliberate: every door refuses what is late, and a report looks like any other call. An edge always lost reports under overload, or after a second without a replica, but with Envoy's default timeout 20 ms is now enough. Exempting `charge: always` would exempt every window, and bring back the charges for abandoned retries. So gateways.md says plainly what is lost, and to set a timeout of seconds.

**Left alone.**

- Every write looks at all of a connection's stalled responses, 4,096 at most. So a ping can cost more than usual, but holds up only its own connection.
- HPACK keeps a buffer of up to 64 KiB after headers that span frames. A stranger pays for it and a user does not, though it is less than any connection may hold in calls.
- A client that does not read can run up a charge for calls that it has reset, until the pool is empty. Any user can empty the pool anyway.
