# A window for each connection

**Problem.** [Entry 40](40-counting-http.md) left three things uncounted: the native protocol, gRPC calls and the operator's pages. Peak resident memory in MiB, one run each, of a replica with `--max-memory 160MiB` and no keys, which takes about 40 at rest:

| clients | before | after |
|---|---|---|
| 40 native, send invalid commands and read nothing | **468** | 44 |
| 40 native, send `GET`s and read nothing | **439** | 77 |
| 60 native, stop just short of the end of a 4 MB frame | **367** | 41 |
| 200 fetch `/metrics` and then `/status`, with one of five replicas frozen | 120 | 85 |
| 2 gRPC, with 4,000 unfinished requests each (an edge, which has no such flag) | **622** | 101 |

Unread replies were only one of the native holes. The replica's mailbox trusted the front ends to limit unanswered commands, and this one did not. Reading on showed two more, which RESP shared: every port kept the buffers of its largest burst, and a `SCAN` took its page however short memory was. The pages never broke the bound in our runs, but 120 leaves no room for the 67 MiB of keys.

## The native protocol

**Options.** RESP counts afterwards, and holds every large connection to 16 commands while the pool is overdrawn. That would let any client throttle every edge. Dropping the largest connection would pick an edge. Neither was built.

**Choice.** Each connection has a window for its unanswered commands and unsent replies, and is not read while that is full. The window starts at 4 KiB, doubles out of the pool that RESP uses, and halves when it goes unused. Nobody can take it away, and the state of the pool never ends a connection. Frames are read in pieces, so that 4 KiB is enough to go on.

With the store full and 240 hoarders of all three kinds, the peak was 112 MiB. An edge beside them kept its connection, and none of its 1,110,800 commands failed.

**The price.** A client that arrives, or wakes, while the pool is hoarded gets about 35 commands for each round trip until there is room.

**A wrong guess.** The first version grew the window only when commands had to wait. With quick replies it stayed small, frames were read 4 KiB at a time, and `BenchmarkExchange` went from 110 to 235 ns of CPU for each command, over both ends. Now it widens to hold a frame: 121 ns against 107. In five real replicas the native reader is 1.9% of the profile, before and after. Their CPU for each command was 6.8 to 7.6 µs before and 6.6 to 8.3 after, in seven runs each, with medians of 7.4 and 7.7. That machine was far too busy to show a small difference, or to reach the peak rate.

## gRPC and pages

gRPC buffers a request before we see its size. Charging each call its worst case would refuse honest bursts, so we count at the socket what has arrived since the oldest unfinished request began, and a call's real size after that.

A page is made in turn, into a buffer, and charged while it is sent. With a frozen replica each view takes 0.8 s, so `/status` then serves only five a second.

## Unread responses, backups and profiles

These were left uncounted at first. Peak resident memory in MiB, one run each. The replica had `--max-memory 160MiB` and 300,000 keys, and took 82 with as many connections asking for `/healthz`.

| clients | before | after |
|---|---|---|
| 12 gRPC, 4,000 calls each with 12 KB of metadata, and no window for the responses (an edge) | **1,250** | 199 |
| 350 ask for a backup, and read nothing | 113 | 87 |
| 350 ask for all the stacks, and read nothing | 111 | 110 |
| 1 asks for a trace under load, and reads nothing for 20 s | 102 | 97 |

So only gRPC broke a bound. But each backup holds a chunk, which grows with the store, and nothing limited a trace. Backups and profiles now take turns, which did not lower the peak for profiles.

gRPC does not say when a response has gone. It does free the buffer, so ours come from a pool that gives the charge back then. An error has no buffer, and stays charged until the socket has taken all that was queued. In five alternating runs a call took 17.4 to 21.0 µs before and 17.3 to 20.1 after; an earlier pair, not alternated, gave 25 and 33.

**Wrong guesses.** Charging each unsent response as an ordinary call left the peak at 637: metadata had never been counted at its size. And stopping a trace does not free it from a stalled reader, since the runtime waits for the write and traces meanwhile. The write has to fail.

**Still not counted:** a gRPC request in the moment of decoding, and the one backup, the profiles and the three seconds of trace that may be in progress.

## A slow test, and a catch-up that never ended

The edge's failover test once took 51 s of its 90. With the race detector, on cores that were shared more than ten times over, it ran out of time in three runs of three. Of each, 22 to 29 s went to the rounds that it waits for, and at least 38 to 49 s to restarted replicas. Part of that was our fault.

- **A late piece of history was thrown away.** A replica waited 200 ms for a piece, asked again, and ignored the first answer. If pieces always took longer, it never moved: one stood still for 14 s. One traced run threw away 77 pieces of 435. A thin link would do the same. The patience is now twice what the last piece took, up to 3.2 s. `TestHistoryThatIsAlwaysLateStillArrives` fails without that.
- **Every start searched the unwritten log** for a later group, header by header. That was about 40 ms of CPU, but a start cost a second with the race detector. Zeros are now passed over in bulk.

Side by side, at load averages of 100 to 225, the old code ran out of time in three runs of three, and the new in one of three. In that one no replica stood still; it ended in the last restart. What remains is the machine: the test waits for 36 rounds one after another at each of 19 points, and replays a growing log seven times. The test is unchanged.

**Timed again,** on two cores of its own, it took 31 and 36 s with the race detector and 11 without. Of the 31, the 19 waits for rounds took 23. Each took 1.0 to 1.4 s, with or without a replica down or frozen, so none of that is failover. A round is three commands, and took about 33 ms, because seven processes keep both cores busy. A replica's profile is flat, and over half of it is the detector. The seven restarts took 0.4 to 1.4 s each, growing with the log. Waiting for all 18 workers at once would be far quicker, but would put far fewer commands under each fault, so the test is still unchanged.
