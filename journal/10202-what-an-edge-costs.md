# 10202. What an edge costs, below the peak and beyond it

**The questions.** An edge takes 0.9 cores at 300,000 commands a second. Would 800,000 fit? And is 90% of the peak still answered when twice the peak is asked?
**Nothing was changed for either.** The first needs no change. The second held with one thread for applying, and **is missed with lanes on 18 crowded cores.** It was not timed with lanes on 32.

## Below the peak

These are single runs of `accounts` with three replicas, on 18 cores of a busy Intel host, by [test/where](../test/where).

| an edge's thousands a second | cores | in sockets | on the request path | µs for a command |
|---|---|---|---|---|
| 75, in an open loop | 0.79 | 0.30 | 0.38 | 10.5 |
| 184, in a closed one | 0.82 | 0.13 | 0.61 | 4.5 |
| 296 asked, and 138 answered | 1.20 | 0.22 | 0.83 | |

An edge reads and writes each busy connection about once in a millisecond. So its sockets cost by the round, and not by the command, and only longer rounds would save much of that. They would cost every request its share of the wait.
On 32 AMD cores, four edges together took 3.6 cores at 277,000 a second of `accounts`, 2.4 at its peak of 369,000, and 3.2 at 1,391,000 of `norrland`. So they do not stand in the way of 800,000. No function of their own has over 2% of the profile.

## Beyond it

With one thread for applying, on 32 cores, [91 to 95% of the peak](10200-the-quickest-executor-answers.md#the-measurement) of `accounts` and `metered` was answered under two to three times that load.

With lanes there are only runs on the 18 cores. The host withheld 1 to 2% of these, and the variants took turns.

| thousands a second | closed loop | answered of 1,000 | of that peak |
|---|---|---|---|
| before 10200 | 393 | 233 | 59% |
| with it | 424 | 282 | 67% |
| and with [10201](10201-a-replica-takes-a-clump.md) | 410 | 294 | 72% |

Three other runs gave 57, 75 and 79%. Three things stand in the way:

- **Cores.** The edges took 3.6 cores, against 2.3 in the closed loop, and the generator takes more too. In the run that gave 75%, each replica's threads waited for 1.6 cores, and each edge's for 1.2. Lanes need those cores.
- **A refusal through the queue costs about 2.5 µs** on the request path, against 3.3 for an answer, by the table above. RESP refuses input unread only once that is 3 ms old, and an edge that keeps up with reading has little of that.
  The next step is to refuse unread the share that the queue is refusing anyway. It might save a third of a core in each edge. It was not built.
- **The work differs.** A command took the lanes a fifth longer. Refused ends leave their calls open, and more of what is answered are begins, which is the likely cause.

Keeping more in flight, or never counting the path as a queue, gained 4% at most there, which is within the noise.
