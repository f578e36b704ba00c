# 7701. Storms over HTTP and gRPC: a sleeping loop kept the processor

**The problem.** Near the capacity these storms [did not end](2100-cheaper-dials-and-quiet-addresses.md). **At an edge on one core they still do not.** Lighter ones now do.

## The roofline

Let a request cost r, and a refused try a. If a share f of all tries is refused, and each request has three, the work for a request is (1 − f³) r + (f + f² + f³) a.
A storm at 85% has no resting point only if that stays under r / 0.85 for every f, which needs **a under a third of r.**
A refusal on an open connection still takes a read and a write, [13 µs](7700-a-crowd-in-rounds.md), where r is about 42 on one core. To accept and close a connection takes [as long](1874-refusing-dials.md).
So even perfect refusals are at the limit, and each gain in r makes that worse. Only a refusal by the kernel, on the caller's core, is far below it.

## What we found

An edge on one core of a busy host, at 5,000 requests a second, with `http/edge1/stall`. These are single runs, in order, and the callers had only three cores.

| | in time in the five seconds after, % | dials closed; let in, a second |
|---|---|---|
| stale requests are refused, and the lobby yields after every 32 that it closes | 0, 8, 8, 6, 4 | 6,000; under 100 |
| and the dials of an address that keeps giving up are closed as they are accepted | 0, 15, 49, 62, 63 | 6,000; 100 |
| those are closed after 10 ms instead, and sweeps are spaced from their ends | 2, 6, 6, 6, 4 | 7,000; under 100 |
| **and the loop does not sleep while another goroutine has work** | 88, 100, 100, 100, 100 | 7,500; 7,000, during the stall |

The edge was under half busy while nobody got in. A goroutine that sleeps in a system call keeps Go's processor until the monitor takes it, and with `--threads 1` there is no other.
So whenever the goroutine that accepts gave way, it stood still for milliseconds on an idle core. Our yields made that far worse, but it also gives way after every fourth connection that it lets in. [515](515-twenty-storms.md) had seen an edge with time to spare.

## What changed

- **Threads that hold every processor yield before they sleep,** and do not sleep if another goroutine then ran.
- **The lobby's next sweep counts from the end of the last.** One could take longer than the time between two.
- **One rule, `limit.Haste`, for a gRPC connection and for a user over HTTP.** While callers give up, what has waited 10 ms is refused. Over HTTP that is a 503 which keeps the connection. The refusals go on until the wait is 2.5 ms.
- **A plain gRPC call is refused on what the skimmer saw.** It used to be decoded, and its keys built, to find out whether it was a report.

The last three were not timed alone. The door and the lobby stay, so this is not the one mechanism that we wanted.
[Closing an address's guests early](../experiments/storms/hasty-addresses.patch) lost: at 6,500 a second it gave 0, 1, 56, 100, 100, against 45, 100, 100, 100, 100 without. The callers only dialled sooner.

## On a calm machine

`make storms`, once each, on 32 cores. Three starts were not calm at 85%, and were played again at 72%.

| | a second | in time, % | |
|---|---|---|---|
| `http/edge2/pause` | 18,800, or 72% | 36, 92, 100, 100, 100 | ended |
| `http/edge1/stall` | 17,300, or 72% | 2, 13, 19, 26, 35 | lasted |
| `http/edge1/surge` | 20,400 | 6, 12, 13, 12, 14 | lasted; the callers were themselves 257 ms late |
| `grpc/edge1/stall` | 57,800, or 72% | 2, 95, 98, 82, 67 | ended, and began again |

In 2100 the two at one core had 0 to 6% at 15,200. The other two storms of these callers were not played. We did not profile these, nor find out why gRPC relapsed.
The next design to time is a refusal by the kernel for single addresses: a second listener on the port, to which a filter steers them, and which is reset every few milliseconds.

## What an HTTP request costs

Plain heads are now parsed into memory that is used again, closing a source wakes nobody, and JSON strings are passed over in one step.
On the busy host, one run each, a small request went from 83 to 65 µs and a large one from 169 to 109, while RESP's went from 29 to 24 and from 39 to 42.
**The calm machine shows no gain for the small one:** 67 µs, as in [1872](1872-http-on-the-loop.md), and 2.7 times RESP. The old code was not run beside it. The [table](#the-interfaces) has all twenty rows.

A third of the 67 is system calls, since a slow client is woken for each reply. The handlers take 29%, with no part above 6%. To halve that, a body must be read straight into a command, with no `http.Request`.

## The interfaces

`make interfaces` takes 1 from a window through each interface, with stock clients, five replicas and one edge, and checks every answer. The Go client needs no edge.
A small request has one key of 24 bytes, and a large one eight of 100. The waits are at 10,000 requests a second. The peak is that of 1,024 callers, and the processor times are for a request at that peak.
This is one run on 32 AMD cores, with `ARGS='-length 1s -rate 10000'`. Each cell has the small request, and then the large.

| | p50, ms | p99, ms | peak, thousands a second | edge, µs | replicas, µs | client, µs |
|---|---|---|---|---|---|---|
| RESP | 2.9; 3.3 | 5.0; 6.7 | 149; 89 | 25; 37 | 37; 112 | 55; 78 |
| RESP, TLS | 3.4; 3.4 | 8.9; 8.3 | 143; 85 | 32; 47 | 40; 115 | 62; 81 |
| script | 4.2; 4.7 | 10; 9.5 | 103; 35 | 39; 62 | 88; 320 | 64; 97 |
| script, TLS | 4.6; 5.8 | 31; 13 | 92; 33 | 48; 72 | 94; 332 | 71; 103 |
| HTTP | 2.7; 4.7 | 6.0; 12 | 55; 41 | 67; 134 | 88; 165 | 170; 224 |
| HTTP, TLS | 3.3; 5.0 | 6.8; 12 | 57; 36 | 77; 158 | 88; 184 | 174; 241 |
| gRPC | 3.0; 3.2 | 5.4; 6.4 | 93; 57 | 36; 84 | 56; 166 | 111; 117 |
| gRPC, TLS | 3.3; 3.4 | 6.6; 6.3 | 101; 56 | 35; 86 | 52; 169 | 104; 120 |
| Go client | 2.4; 2.5 | 4.2; 4.3 | 239; 114 | | 27; 85 | 17; 29 |
| Go client, TLS | 2.4; 2.9 | 5.0; 6.1 | 234; 87 | | 28; 110 | 16; 32 |
