# 7500. The queue is measured, and not inferred

**The problem.** The credit of [6701](6701-the-baseline-is-measured-together.md) inferred the round trip without a backlog, by drains that all processes made together. It had three states of pressure and five estimates of a round trip. Small changes failed tests by chance, and beyond the peak what was not refused was late. Its code is in [experiments/storms/inferred-baseline](../experiments/storms/inferred-baseline).

**The roofline.** One path of work in flight keeps a cluster busy. A path of 3 ms, a queue of 5 and an overloaded user's 3 ms at the edge come to 11, so nearly all of the capacity can be answered within 20 ms.
A storm at three times the capacity cannot be told from a swell of 200 ms until it has as large a backlog, which takes 50 ms.

## The credit

Every replica applies every write, so the executors are the cluster's queue. Each says how much work its commands wait for. A reply that has queued for Q, on a path of B, adds to the window its cost times (aim − Q) / (B + max(aim, Q)) / 2.
It needs no rounds and no estimate of the rate, so clumps of replies do not matter. On paper:

| case | what happens |
|---|---|
| four edges | All see one queue. A term of 1 / (4 √window) brings them to equal parts. One that is not short of credit keeps its slack, and so its rate. |
| a freeze | One window's replies are late, which halves it at most. The path rises only as fast as the clock, and the next replies undo that, so the backlog stays where it can be refused. |
| a slow disk | The next replies are slow too, so the path goes on rising, and the limit with it. |
| a link of 70 ms | The aim is half the path, and the window doubles while there is no queue. |
| crowded cores | Waits for a core are part of the path. |
| replicas of 0.3 | The window stays, and the round trip counts as the path, up to 150 ms. A storm then has 225 ms in flight, about what 0.3 allows itself. |

The log reports nothing. It never has more than one sync to wait for, since a slower disk only makes its groups larger.

## The verdict

Two excuses, a test for retries and a test for surges became one sum: the time that has passed, less the time that the usual load takes to bring as many commands as have left. It is exact for a stall and for a slow spell, and clumps cancel out.
The age that a backlog will reach now counts in full. So a storm's slowest answer in the model fell from over 120 ms to under, and four connections with 20 ms get over 80% in their first second, where they got two thirds.

## What each part gains

Each is a planted bug, and a test fails without it.

| part | without it |
|---|---|
| The peers' backlogs | A storm at a replica with a quick executor runs at its pace. The old credit answered 3,812 a second in time there, of 10,000; this one over 8,500. |
| The replica's own backlog, beyond 5 ms | A storm at the slowest replica never ended. The first version had that fault for a quarter of an hour. |
| The rate times the path, as a floor | A step from 5 to 120 ms makes commands wait for over two round trips. |
| A refusal further on shrinks the window | A replica that refuses keeps its queue at 62 ms, which on a long path is under the aim. The edges' windows grew to 5,000 while it refused. |
| Doubling only after an interval with no queue | At 70 ms the nested credits of edge and replica swing. Of 10,000 a second, 5,741 were answered within 400 ms, against 6,705. |

## Five replicas and four edges

[beyond](../experiments/storms/beyond) ran df74619c and 58cf69b3 in turn on 32 cores, twice each, for 4 s a step and with a twentieth of the keys. The second has other changes too.
**The host withheld much of it, in bursts, so these runs settle little, and neither credit reached 85% in time.** An earlier three of each lost over half of their cores, and are left out.

| thousands a second | old | old | new | new |
|---|---|---|---|---|
| the host withheld | 4% | 16% | 17% | 11% |
| peak of `metered` | 417 | 570 | 462 | 530 |
| three times that: answered; within 20 ms | 511; 244 | 264; 2 | 289; 0 | 477; 172 |
| 300,000 through stops of 20 to 50 ms: late; refused | 13%; 0 | 38%; 0 | 96%; 0 | 8%; 0 |
| peak of `calls` | 122 | 96 | 67 | 105 |
| 1.4 times that: answered; within 20 ms | 131; 19 | 91; 0 | 77; 4 | 100; 56 |
| its p99, ms | 328 | 688 | 918 | 950 |
| three times: answered; within 20 ms | 112; 7 | 86; 0 | 111; 87 | 79; 5 |

The credit does what it says: in the better run an edge's commands queued for 5.6 to 9.1 ms. But the path was 10 to 17 ms beyond the peak, and not 3, which leaves no room in 20.
Two things were not traced. At 1.4 times the peak of `calls`, from idle, some answers took a second; the usual load is probably learnt too high while the credit grows. And at that peak one edge of four had a window of 155 for seconds, so equal parts come too slowly.

Of `make storms`, with 100 ms and eight cores each, the old credit ended three of four: a crowd's, gateways' and the Go client's, but not that of Redis pools. The new one's results were lost to my own tracing, but for the Go client's, which **lasted**: 58, 98, 69, 97 and 98% in time, with the callers themselves 86 ms late. Its load was 98,000 a second, and the old one's 64,000.

## Wrong guesses

The real runs here are of [beyond](../experiments/storms/beyond), on five cores of a machine with a load of 50 to 180. They are single runs, and say nothing of a calm machine.

- **A job's time in the executor is its queue.** On crowded cores most of that is the worker's waking, which sending less does not shorten. The window fell to 33, and the peak to 31,000 a second, against the old credit's 105,000 to 122,000.
  Counting only the time for which the worker ran gave 69,000 to 81,000, against 87,000 to 106,000.
- **The fourth executor of five should set the pace,** so that an understudy is always ready. Two hiccups at once are too common. At 45,000 a second it had 12,000 to 14,000 refused in four seconds, and a peak of 74,000. The third had none, and 90,000.
- **An interval in which nothing leaves has no age.** That erased the excuse in the middle of a stall.
- **What is usual can be learnt from what leaves.** The intervals that catch up are left out as too old, so it came out a third too low.
- **One interval of growing credit excuses the whole age.** On a noisy host it excused 571 ms of a storm.

## What stands in the way

- **A slow cluster's window can go round in one clump.** If 256 commands take the executor over 5 ms, one job holds them all, and it idles for a path in between. In the simulator, at 10,000 a second through one edge, that leaves 75% of the capacity when a replica's own backlog rules, where the old credit had 82 to 90%.
  Counting half of a job's own work changed nothing, since the next job has waited for all of it. Shorter jobs should mend it.
- **An overload ends by the clock,** and a relapse needs 256 more commands waiting. An edge that serves 2,500 a second gets there too late if it is asked only half as much again: 28% were in time in the simulator, against 88% at four times the capacity.
- **A thin link, or a disk that is short of bandwidth, counts as the path.** Only the lanes' caps bound that queue.
- **Two known issues stay.** A backlog that is level for want of capacity looks just like a level storm that began with its connections, and so does a lone gateway look like a loader. A storm that never ends is the worse mistake in the first, and a refused `redis-cli --pipe` in the second.
