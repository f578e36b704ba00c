# 1874. Refusing dials

**The problem.** Storms of HTTP clients outlasted their cause ([881](bugs/881-http-callers-were-kept-short-of-connections.md)).

**The roofline.** Let a request cost r, and a connection that is accepted and closed unread cost a. With three tries for each request, a storm at 80% of the capacity ends by itself only if a is under 0.38 r.
We measured about 12 µs for a, three quarters of it in `close`, and 38 for r. That leaves nothing for connections that are let in and then given up, and [cheaper requests](1872-http-on-the-loop.md) make it worse.

An edge on one core of a calm machine, single runs:

| | `stall` | `surge` |
|---|---|---|
| the lobby as it was, at 20,800 a second | lasted: 0% in time | lasted: 2% |
| a lobby that sweeps, at 20,000; 14,000; 11,200 | lasted at the first two | ended at the last |
| that, with room for 9,000 and not 2,500, at 16,000 | lasted | |
| **a lobby that sweeps, and a port that refuses dials,** at 19,200 | ended: 85, 100, 100, 100, 100% | lasted: 48, 100, 100, 93, 61% |

With the last, `http/edge2/pause` and `http/replicas/stall` ended too, so **three of four** did. The surge ended and then began again, with callers that were themselves 275 ms late.

**The sweep.** The lobby took a caller who left within 15 ms for one who had only finished writing, and in a storm nearly all do. And one guest who stayed kept those behind it from being closed. One `poll` now finds all who have left.
We had guessed that this would be enough. The edge then spent three quarters of its core on accepting and closing.

**Refusing.** A dial that the kernel ignores makes Go's client queue its requests, and give each free connection to one that is about to give up. A dial that it refuses costs the process nothing, and uses up the caller's retries at once.
`shutdown` on the listening socket does that, and `listen` undoes it. The socket keeps its address meanwhile.

**The cost.** In a storm, probes and operators are refused too, where they used to wait for a quarter of a second or more. So strangers alone cannot set it off, and beyond five seconds the port is open half of the time.
A user who abandons 8,000 dials a second can. The RESP port is not affected.

**So we took it out again,** and kept the sweep. It let one user shut out all the others, and a replica's liveness probe, which P61 forbids; and it did not end every storm.
It is [a patch](../experiments/storms/refusing-dials.patch). It could return if it refused only the storm's own addresses.

**Next.** A new connection takes some twenty system calls, so near the capacity one late millisecond brings enough dials to make the next one later. That is probably how the surge began again. The loop could adopt a bare descriptor with three.
