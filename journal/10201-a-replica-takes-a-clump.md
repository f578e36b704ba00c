# 10201. A replica takes its edges' clumps

**The problem.** `sim.TestAFailoverOnSlowDisksLeavesNoBacklog` failed after a change that only shifted the simulator's timing. With other seeds it failed as well, so it had passed by luck.

**The cause.** When syncs grow from 2 to 40 ms, an edge holds commands back until its credit has grown, and then sends them in clumps of 600 to 900. A replica's own credit was still sized for its usual fifth of the load, so a clump waited there for a further round trip or two.
The replica reports that wait as a queue, so the edge's window stopped growing too. Since [10200](10200-the-quickest-executor-answers.md), a replica's share of the load also leaps whenever others lag.

## The options

These are the commands that were late, of 64,000, with seeds 1 to 8. The test allows 640.

| | |
|---|---|
| as it was | 934, 0, 1,425, 0, 923, 2,118, 0, 0 |
| A replica starts with a credit of 2,048, and not 512. | 0, 61, 0, 181, 0, 1,983, 168, 0 |
| An edge deals out a backlog in packs of 512. | 0, 0, 1,037, 0, 923, 2,759, 0, 0 |
| In packs of 256. | 873, 0, 1,425, 0, 700, 171, 77, 0 |
| **The floor, which is the rate times the path, is doubled while replies report no queue,** and nobody has been overloaded of late. | 0, 0, 0, 0, 0, 551, 0, 0 |
| That, only on a path of over 20 ms: seeds 1, 3, 5 and 6 | 266, 0, 0, 336 |
| Only on one of over 40 ms | 12,618, 0, 497, 336 |

The doubled floor failed one of the model's 48 mixed storms: callers who hang up after 20 ms, with slow disks for 0.1 s. That storm lasted 2.4 s, where 2 are allowed. We did not trace why.
So the floor is not doubled for a second after a caller has hung up on commands that waited. Nobody hangs up in the test above.

The last row was not traced either. It shows that a slow spell with a failover in it is still near to a much worse outcome.

**What it costs.** On a path of under 13 ms, a calm window is larger than the doubled floor, so nothing changes. On a longer one, up to three paths of work can be in flight until a reply reports a queue.
