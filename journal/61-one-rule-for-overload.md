# One rule for overload

**Problem.** Overload had seven triggers and four exits, each added for one incident (entries [21](21-overload.md), [39](39-a-storm-starves-the-edge-first.md), [48](48-a-storm-at-the-replicas.md)). They refused too much and too little. Sixteen `redis-cli --pipe` at one edge had 95% of their commands refused. On short cores, a load that could have been served late had a quarter of its requests failed. And what a caller had abandoned was still charged.

Deadlines settle that for callers that name one. Most never will, and they pull three ways:

- A gateway gives up after 20 or 250 ms and asks again. It needs a short queue.
- The same gateway on a busy host would rather be answered late.
- A loader makes a queue of seconds on purpose.

## When is a queue hopeless?

| rule | against it |
|---|---|
| the wait has stood over a target for an interval (CoDel) | every stall and slow spell does that; at 80% load a stall takes four times its length to drain |
| the area under the wait passes a bound | a bound that lets a 400 ms stall pass takes half a second to see a threefold burst |
| serve the newest first, and refuse nothing | replies on a pipeline come in order, so a stale connection stays stale until its whole backlog is served |
| **the wait, projected four seconds ahead at the best recent rate, is past the default deadline** | chosen |

The first three were rejected on paper, and not built. Against the *best* recent rate a stall or a slow spell is no trend, and a burst is one at once. It must hold for four windows of 20 ms, in which the queue also grew: callers that wait for their answers make a queue that stands, but cannot make it grow.

## Who is a loader?

Once its pipeline is full, a gateway in a storm and `redis-cli --pipe` look the same: both have old bytes in their sockets. Only their past differs. A loader is deep from its first moment, and a gateway was kept up with, or fell behind in many small steps. Two kinds of gateway are deep from birth, and each needed an exception:

- One that gives up by hanging up, and sends its retries on a new connection. Its user's connections have just been closed with commands unanswered.
- One that fails over in the middle of a storm. It has old debits in its socket, soon after an overload.

This is a guess, and the least principled part. A loader that is fed slowly, and only later outruns the cluster, can be refused.

## Credit

The plan was that replicas grant credit by how long work waits for their own loop and disk. We built it on round trips instead, in one piece of code that an edge and a replica each run for themselves: the best recent rate, times the round trip that callers need. It needs no change to the wire. It also sees the slowest replica of a quorum, and on shared cores a loop waits whatever the load. The explicit grant was not built, so there are no figures for it.

A long round trip is not load, so the calm one is added. If it grows during an overload, the short aim could cause the very refusals that keep the overload going. So while the rate is under what was usual, the aim is doubled on trial, and stays so if the rate rises by 30%.

## Wrong guesses

- That the best rate times 7 ms gives round trips of 7 ms. The best rate comes from the deep queue at a storm's start. Round trips were 20 to 30 ms, and callers that gave up after 20 got 0 to 3% of the capacity, where the old code gave them 47 to 115%. The credit is now trimmed by the round trips that it gets.
- That trials are harmless in a storm. Noise passed for a gain, and the aim reached 160 ms.
- That a command which is old when it arrives may be refused even with credit to spare. One that waited for another on its key is always a round trip old, so on a slow host those refusals never ceased.
- That a replica's round trip ends when the turn that applies it begins. The simulator showed its credit running away until turns took 30 ms.
- That the calm round trip may rise freely. It followed a growing queue, which then never seemed to stand.

## Left as it was

A command that was sent on and misses its caller's deadline still gets its real answer, not `UNKNOWN`: that tells a caller that is still there more. A refusal is not held until the deadline, since on a pipeline it would hold every reply behind it.

The figures are in [entry 62](62-storms-measured.md).
