# bench stopped reading, and blamed the store

**Found by** an independent check of the limits. It probably explains [the edges that seemed not to recover from a power cut](../8401-the-briefs-run-whole.md#five-edges-of-seven-did-not-recover-from-the-power-cut).

**How it showed.** Sharing two cores with its edge, `bench` saw no answer for most of 20 s, and timed out over two million requests. Other callers of that edge waited 27 to 302 ms.

**The cause.** A thread that was behind sent up to 1,024 requests after each socket that it read, so one pass over its sockets took tens of seconds. It then timed out connections whose replies had long arrived, and dialled again. The guard against that was only for runs with `--give-up`.

**The mend.** Those 1,024 are for a whole pass, with two more for each socket. A socket is read before it is timed out. While a thread sends or reads 50 ms late, requests go 16 to a connection, which is so much cheaper that it catches up. Our first try did that only for late sending, and left a median of 335 ms where others waited 32.
We did not let late requests fail unsent, as runs with `--give-up` do: a hiccup of the generator's host would then look like failed requests.

**The cost.** A generator that is behind sends bunches where gateways would send lone requests. Its report says how late it was.

**Test.** `workload.TestAWorkerThatIsBehindGoesOnReading` and `TestAReplyThatLiesUnreadIsNotTimedOut`.
