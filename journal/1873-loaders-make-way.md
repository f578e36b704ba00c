# 1873. Loaders make way

**The problem.** Credit keeps the cluster full. On four cores, each step of another user's request then waits for a core. That user may miss only 0.1% more than alone, and **that is still missed.**

[193](bugs/193-large-writes-starve-an-edge-on-shared-cores.md) timed a tighter credit, and rejected holding the heavy user back, since anybody could then slow the others by being late.
Two limits make that safe enough. Only deep pipelines that name no deadline are held, and they are never refused for waiting. And they keep a third of their rate.

[beside-a-loader](../experiments/rival-tenant/beside-a-loader) sends 1,000 lone requests a second beside four pipelines of 1,000, with five replicas and an edge on four cores. Single runs:

| | host | p50, ms | missed, % | the loader, thousands a second |
|---|---|---|---|---|
| before | busy | 22.5 | 60 | 115 |
| **loaders keep a third** | busy | 7.9; 14 | 10; 27 | 46; 37 |
| alone | calm | 2.5; 3.4 | 0 | |
| **loaders keep a third** | calm | 6.1; 5.6 | 1.6; 2.0 | 93; 54 |
| they keep an eighth | calm | 5.1; 4.7 | 1.0; 0.6 | 73; 42 |

The old code was not run on the calm host. In the second calm runs, most late requests fell in the loader's first second, and p99 was then about 8 ms.
A loader that started small whenever another user is about would mend that. It would then have no rate of its own to keep a third of, so we did not build it. An eighth is too much for one user to take from another.

**Large commands are not helped.** Beside writes of 1,024 operations on those four cores, 19% of the debits took over 20 ms, and 0.6% were refused. Such commands name deadlines, so holding them back would get them refused.
The credit already lets only about one fly. The floor is the time of one command on five replicas, and only a smaller limit on a command, or running it in parts, would lower that.
