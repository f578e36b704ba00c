# Saying why writes fail

## The problem

"Ready" meant a voter in touch with a majority. A review stopped all writes in three ways (a full log, refused sessions, clocks behind), and neither `/readyz` nor `status` gave a sign. When `/readyz` did fail, it gave a list of three possible causes. Asking also changed the replica's state.

## Options

| | |
|---|---|
| List the conditions that block a write | It would have missed all three, since nobody had thought of them. And a full lane is also what a healthy peak looks like. |
| A probe write from every process | It needs a key, a user and a session of its own, and a Go client in each of 40,000 gateways would send one. |
| **Watch the writes that there are, and let the routine barrier stand in when there are none** | No new traffic. The list of conditions only names a stall that has been observed, so an unforeseen one still shows, as `no_progress`. |

A replica is stalled when for five seconds none of its commands has been applied, and it has at no moment been idle, with room to propose, just after a barrier. Overload applies commands all the time, so it never counts. One user's refusals do not count either. Five seconds is far more than an election, and is an edge's deadline for a command.

An edge learns of stalled replicas from their pulses. Beyond that it counts only writes in its own sessions that it gave up on, with no success between them for five seconds. `OOM` for a new key is an answer, and a client that numbers its own commands can fail them at will, so neither counts. An edge that is out of its balancer gets no writes, so the verdict lapses after five more seconds; it may therefore flap, slowly.

## Wrong guesses

- We took "follows a coordinator" for "has one". With a long election timeout a replica follows a frozen one for as long as that, so the diagnosis goes by when it was last heard.
- We expected hung disks and full logs to show as a stall. Mostly they show sooner, as no majority, because a replica whose disk takes nothing for two seconds tells the others not to count on it. That is true and unhelpful, so a replica names its own disk or log first.

## The price

A replica with no coordinator and no clients says that it is not ready, although commuting commands would run for a moment, until its lane filled.
