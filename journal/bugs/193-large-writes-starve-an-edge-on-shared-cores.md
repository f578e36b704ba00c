# 193. Large writes starve an edge on shared cores

**This is still open,** though it is rarer.

**How it showed.** Five replicas and an edge shared two cores. One user sent writes of 1,024 operations, and another sent one debit at a time with a deadline of 20 ms. In our two runs 7 and 9% of the debits were refused.

**The cause.** In the traced run, 26 of the 28 refused debits had lain unread in the edge's socket for 11 to 40 ms. The edge itself used a quarter of a core, and the replicas the rest of both. Credit keeps queues short inside the cluster, but it keeps the cluster busy, so the edge waits for the kernel's scheduler.

**What was tried,** in one run each on a busy machine:

| the edge has | refused |
|---|---|
| one thread | 10.5% |
| four threads | 18.7% |
| two threads, and time slices of 0.1 ms (`sched_setattr`) | 4.5% |
| one thread, and such slices | 9.6% |

None came near the 1% that we wanted. Refusing later would not help much either: over half of those debits were past their whole deadline when they were read. What is left is to hold the heavy user below the cores' capacity whenever another is late. That was not built, since any user could then slow all others by naming a deadline that cannot be met.

**A second attempt** found a cause in the edge too. It vetted a whole frame of large commands without giving way, for 10 ms or so, on the one thread that also reads
the others' sockets. It now gives way after its turn. With that, short time slices do what they could not do alone, and an edge now asks for them.
These are all the runs on a machine that did nothing else:

| | refused, % |
|---|---|
| before | 8.3, 5.8, 7.4 |
| giving way | 2.4, 2.6, 3.5, 4.4, 3.8, 7.3 |
| that, and never more than 7 ms of work in flight | 3.2, 3.6, 4.2 |
| **giving way, and slices of 0.1 ms** | 0.2, 1.7, 0.8, 0.4, 1.5, 1.4 |
| all three | 0.2, 1.2, 0.5 |

So it is still over 1% in half of the runs, and Linux before 6.12 ignores the slices. The credit was left alone.

**The tests.** `native.TestLargeCommandsAreNotVettedPastTheEndOfATurn` and `thread.TestHasteReachesThreadsThatStartLater`. `admit.TestLargeCommandsLeaveAnEdgeTimeToReadOthers` is expected to fail. It runs the real queue on a model of one shared core.

**The cost.** An edge pushes its neighbours on a core aside more often, which [entry 49](../49-busy-neighbours.md) found harmful when all processes did so on full cores. With everything on eight cores, which is about all that they can do at 300,000 commands a second, p99 was 737, 250 and 43 ms without the slices, and 123, 80 and 88 with them. Commands were refused in two runs of each.

**The attack.** On 40,000 connections and a busy host, [one run](../740-what-the-later-mends-cost.md) without the short slices was no better than one with them.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
