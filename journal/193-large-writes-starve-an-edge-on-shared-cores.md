# 193. Large writes starve an edge on shared cores

**This is still open.**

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

**The test.** `admit.TestLargeCommandsLeaveAnEdgeTimeToReadOthers` is expected to fail. It runs the real queue on a model of one shared core.

**The cost.** Nothing was changed.
