# 702. What grew in the soak

A soak of 15 minutes [failed](../430-a-check-from-outside.md#what-was-run) because one replica went from 99 to 115 MiB of memory, and from 9.0 to 10.2 MiB of files.
One of 35 minutes was then run at 6279c1e, with heap profiles every four minutes. It shared four cores with other work, so its waits mean nothing.
Of 21 million commands 15,211 got `TRYAGAIN`. No answer was wrong, and no digests differed. **It failed too, for the edge.**

| median in the second quarter → in the last | memory, MiB | files, MiB |
|---|---|---|
| the replica that is never restarted | 121 → 121 | 10.4 → 10.4 |
| the other four | 114 → 117, 110 → 112, 128 → 112, 114 → 114 | 9.0 to 11.7 throughout |
| the edge | **54 → 76** | |

## The replicas

No replica leaks. The steady one's live heap was 14 MB after 10 minutes, and after 26. But buffers and the state's file keep their largest size, and the collector lets the heap grow to five times
what is live. So each restart begins near 100 MiB and climbs to between 121 and 128 in about five minutes, and each wipe begins the files at 9.5 MiB again.
That is more than the 10% that the test allows, and so its verdict depended on where the faults fell.

For memory and files, a replica that was restarted in the first half was then held to 10% above the warmest replica of the second quarter.
That could miss a leak, so it has been taken back: every process is held to its own second quarter.

## The edge

It was level at 54 MiB until the run's longest gap, of 1.1 s, in the fifteenth minute. It then rose to 72 within two minutes, and to 76 in the next twenty.
Its live heap went from 14 to 23 MB in that step, and was no larger eight minutes later. The difference was in the queue's spare buffers,
the session's spare commands, and the connections' pipelines and gates. Each has a bound, but is kept while the edge is in use.

**The mend.** Every ten seconds the queue and the session client let go of all their spares, and cut their rings to what is in use (`session/memory.go`). So does a RESP connection whose
pipeline has been far shallower than its ring for that long, and it need not be idle for it. A replica's queue and connections do the same.

**The tests.** `session.TestWhatABacklogTookIsGivenBack`, which used to be expected to fail, `admit.TestSpareBuffersAreGivenBack` and `resp.TestABusyPipelineGivesBackWhatABacklogTook`.
The gate's model test now shrinks it at random. The soak's load also ran for eight minutes on three replicas, which were all frozen for 1.5 s in the third minute, once with each build.
The edge's median went from 42 to 54 MiB without the mend, and from 36 to 36 with it, after a peak of 44.

## The cost

Every ten seconds an edge allocates again what it has in flight, and each command updates its pipeline's greatest depth. Speed was not measured.
