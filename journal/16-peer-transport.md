# The transport between replicas loses frames on purpose

**Problem.** A slow, dead or catching-up peer must cost the others neither memory nor time, and a replacement may come back at another address.

**Lossy.** The protocol has to fill gaps anyway, so the transport does not resend. A full queue is dropped whole, old frames rather than new. This was decided by argument; no reliable variant was built.

**A second connection for bulk.** `BenchmarkRoundTrip`, on loopback, times a frame of 1,000 bytes there and back while a transfer keeps four frames of 1 MiB in flight. Means of three runs, on a busy machine:

| | round trip |
|---|---|
| no transfer | 41 to 51 µs |
| **transfer on its own connection** | 48 to 71 µs |
| transfer on the same connection | 3,824 to 4,944 µs |

One connection carries 685 to 812 MB/s in frames of 1,000 bytes, about 1.4 µs a frame, because all that is queued during a write leaves in the next. Frames of 1 MiB reach 851 to 989 MB/s.

**Heartbeats, not TCP's timers.** After a partition TCP backs off for about as long as the partition lasted. Each link therefore carries a heartbeat every 100 ms. After 400 ms of silence another link is preferred, and after 1.2 s it is closed and dialled again. Behind a proxy that swallows a connection for good, the test that waits for frames to flow again takes 1.22 to 1.23 s. Time spent blocked in delivery does not count as silence, or backpressure would close healthy links.

**The cost.** Five replicas hold 40 connections, half of them idle but for heartbeats. A path with a round trip above one second never connects.
