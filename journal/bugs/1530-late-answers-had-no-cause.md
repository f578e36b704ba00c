# Late answers had no cause

**The problem.** With 15 ms added to three replicas' syncs, the page said "healthy" beside "0% answered within 20 ms", and marked
no replica. Health counted only voters. Nothing measured round trips or cores, and syncs had only a sum.

**What is measured.** One histogram type (`base/latency`), counted by the thread that owns it, with no lock, atomic or new clock reading.

| what | where | how often |
|---|---|---|
| syncs | where their sum was kept | each sync |
| round trips | the beacons' echoes, which were already timed for the distance, so no byte between replicas changed | 33 a second for each peer |
| cores | how late the chores are | 40 a second at most |
| an edge's waits | where a command gets its outcome | each command: 3.0 to 3.5 ns in `BenchmarkObserve`, and no allocation |

**Cores: the options.** Only the last was built.
- The kernel's `schedstat` is Linux's alone, misses a hypervisor and swap, and counts the merge's thread, which is meant to wait.
- A goroutine that sleeps and times its waking adds wake-ups, and a thread that mostly sleeps is favoured over the busy one that matters.
- The lateness of the replica's own chores sees every cause, and also a thread that has too much to do. It is sampled every 25 ms
  and not at each chore, or a pause would be one count among hundreds. It does not see the executor's thread.

**The verdict** is `status.Diagnose`. Lateness and slow parts are judged apart, since a cluster outvotes one slow disk, and overload has no slow part.
The line is 1% of answers, not the alert's 0.1%: over five seconds, a quiet cluster's one slow answer would pass that. It is of all the cluster's answers, not
each replica's, because an edge probes a slow replica with copies that nobody waits for. The price is that a replica which serves few clients, all late, is marked while the cluster is healthy.
Late answers give `degraded`, which no exit code and no wait depends on.

**Wrong guesses,** found with five real replicas on four crowded cores.
- Links first had the disk's rule, a tenth of the waits over 5 ms. Beside three disks at 33 ms it named four links whose mean was 3.3 to 3.7 ms. They now go by the mean.
- A replica that was too starved to answer HTTP was said to have a slow link, at 1,267 ms. Without its own report, the words are now "its link or its cores".
- Twice the mean wait for a core (6.5 ms) did not explain a starved replica's round trips (20.6 ms), because a pause is sampled once and holds up many beacons. The longest wait now counts too.
- With one report only, a replica with one slow peer tied with that peer, and was blamed too. An end that gives no report now takes the blame, unless most of the links of the other are slow.
- 15 ms added to each `fdatasync` shows as 33 ms. That is right: each write syncs the log's file and `log-tail` (359 calls of each, for 355 writes).

| fault | what `status` and the page said |
|---|---|
| none, idle | healthy, with no note |
| 15 ms on each sync of replicas 1, 2 and 4 | 100% late; a slow disk on replicas 1, 2 and 4 |
| 15 ms each way on replica 0's links | 5% late; a slow link on replica 0 (37 ms) |
| replica 3 shares one core with three busy loops | about 1% late, so healthy and degraded in turn; too few cores on replica 3 (2.7 ms) |

**Also.** A replica whose reason is `unverified` shows as `waiting`, and no longer logs "catching up". So that one which starts alone is not said to catch up either, it too shows as `waiting`. Envoy's counters of calls and checks
begin at 0, which costs five series for each rule. Series that are named by a request's values cannot be foreseen.
