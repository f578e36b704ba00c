# 10301. Extra threads that only waited

**Problem.** An edge's loop passes its clients to another thread when it is [busy for three quarters of the time](6601-what-a-loop-waits-for.md). That goes by the clock, so waiting for a core counts as work.
Beside two busy loops, each edge had two or three extra threads, at a ninth of its peak. They ran for 35 to 41% of the time and waited for 37 to 47%, so they seemed full too, and they crowded the common cores further.

**Now** an edge's thread with at most 128 connections is full only if most of its passes have also found work left over, for 100 ms. A line of over 4 ms still brings help at once. Crowds and replicas are as they were.

## The options

They took turns in one cluster, as in [10300](10300-cores-beside-other-programs.md#the-settings), on its small machine. A cell has the late requests, and the extra threads for each edge.

| | `metered`, no loops | `accounts`, two free loops | two pinned loops |
|---|---|---|---|
| as it was | 453; 1.1 | 83,823; 2.7 | 9,022; 2.4 |
| **only when work is left over** | 1,307; 1.0 | 30,570; 1.0 | 6,737; 0.5 |
| never | 1,869; 0 | 24,979; 0 | 2,596; 0 |
| a pass's first 150 µs count as spare, and not 50 | 1,241; 0.8 | | |

On the calm machine an edge without help had a median that was 1.2 ms longer, and the rule that we chose 0.1. Never to help would also cap an edge at one core.
At full size each edge has less to do, and had 0.01 to 0.09 extra threads on a calm host, so nothing changes there.

**It may cost a little of an edge's peak.** One edge under `norrland` reached 910 and 882 thousand a second before, and 864 and 756 after, but the host withheld 4.5% of that last run. With TLS it was 806 and 807, against 845 and 776.
Those are runs of 5 s, in which the first 100 ms without help count. They had 10300's rules too. HTTP and gRPC were not timed.

## A wrong guess

We first took extra threads for the cause of stalls of 0.1 to 1 s, and of collections that stopped an edge for 117 ms. **The recorder made those.** It filled a new thread's tape under load, which held the lock on the process's memory.
[7800](7800-the-tail-traced.md)'s edge with 3,250 page faults in a round may have been the same. The figures above are from after that was mended.
