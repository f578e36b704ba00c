# Telling overload from a stall

**Problem.** After an election a queue should be waited in: it drains, and nothing need fail. Under overload the same queue makes every answer late. An edge must tell which it has, and a bulk loader's standing queue is a third case, which must not be refused either.

**Design.** In flight is limited to the best recent rate times (two calm round trips and some queueing). Normally the queueing is 100 ms and commands are patient for 1 s. Under overload it is 6 ms, and whatever cannot be sent within 5 ms gets `TRYAGAIN`. The question was when to switch.

**In the fake cluster** of `internal/courier`, offered three times its peak. Commands answered within 20 ms, in each of the burst's three seconds:

| overload begins | peak of 8,000/s | peak of 100,000/s |
|---|---|---|
| at the first drop (with at least 4,096 in flight) | 145, 0, 6,225 | 23,166, 99,818, 100,010 |
| when the queue grows by a quarter of the throughput for 250 ms (at least 1,024) | 4,035, 8,000, 8,001 | 67,901, 99,969, 99,960 |

**With real replicas** the second rule failed. We confined all five to one shared core, and callers gave up after 250 ms and retried once. After a hiccup the retries held the load about a fifth over the peak, too little to be noticed. The queue passed 250 ms, and from then on nothing was answered in time. The limit made it worse: it had grown to 45,000, because the round trip that it caused was taken for calm, and because the best of raw 50 ms rates was well above the real rate.

**Choice.** Overload begins when the backlog has gained 200 ms of work, however slowly, and a period counts for no more than was answered in it. So a stall counts for nothing, and one burst for little. A round trip measured while the limit binds cannot raise the limit. The rate is smoothed.

The same experiment then, once, at 100,000 commands/s with 4 s at 300,000, on a machine at a load of 24:

| | |
|---|---|
| answered within the callers' patience, in each second of the burst | 115,000, 82,000, 164,000, 172,000 |
| closed-loop peak on one such core, in another run | 94,000 |
| failures in the two seconds after it | 297, 0 |

Later in that run the core slowed again, and for four seconds 21 to 57% of requests failed, but it recovered. Next to nothing was answered within 20 ms during the burst: five replicas on one core take 35 ms even at the tight limit. Goodput within 20 ms is so far shown only in the fake cluster.

**Wrong guesses.**

- That the first rule's 78% came from one pack taking the whole limit. Capping packs changed nothing, and was removed.
- That hedges are harmless at the limit. They take the place of new commands, and turned a bulk loader's steady queue into a growing one. There are none now while the limit binds.
- That a round trip measured at the limit's floor is a calm one. It can be the tail of a backlog, which made the limit large again.
