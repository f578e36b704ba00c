# 10200. The quickest executor answers

**The problem.** At 80 to 90% of its peak and with no fault, `accounts` had commands refused. We suspected that the credit left a fifth of the capacity unused.

**What a trace showed.** We printed every interval of three edges and three replicas. One executor at a time falls 15 to 50 ms behind, for a few tenths of a second.
The edges went on giving it its turn, since it still answered. Its packs then held much of their credit, and its reports of a queue halved their windows. So the whole cluster went at the pace of its slowest executor.
A backlog of 80 ms gathered at the edges, which is an overload, and was refused.

**The roofline.** Every replica applies every command, so any of them can answer. Nobody need be late while one executor keeps up. The majority's pace only has to bound a load that lasts.

## The two changes

- **Edges avoid a replica that lags** (`session/lag.go`). It lags if one of its packs waits while another replica has answered a later one. That needs no new message, is never stale, and ignores whatever delays all replicas. Probes, which probation already had, find out when it has caught up.
- **The majority may be behind for a while** (`replica/backlogs.go`). A replica that keeps up overlooks up to 15 ms of the majority's backlog.

## The measurement

Five replicas and four edges, on 32 AMD cores, with a quarter of the keys and one thread for applying. **The variants took turns in one cluster,** in a random order, for half a second or a second each, and the first fifth of a turn was left out. So they shared the host's mood, but one can inherit a backlog from another.
Each cell is 4 to 17 turns of one run, as the edges counted them. Late means over 19 ms in the edge. The switches are in [a patch](../experiments/storms/variants-in-turn.patch).

Below the peak, where the host withheld 0.2%:

| late; refused, % | `accounts` at 90% of its peak | at 75% | `metered` at 80% | its mean wait; its hedges |
|---|---|---|---|---|
| as it was | 12.2; 2.0 | 0.06; 0 | 0.50; 0 | 6.7 ms; 2.6% |
| a lag of 3 ms, or half a round trip | | 0; 0 | 2.1; 0 | 6.9; 1.4 |
| **A: a lag of 1.5 ms, or a quarter** | 5.7; 0.8 | 0.03; 0 | 0.66; 0 | 6.2; 0.7 |
| A, and lines return 16 times more slowly | | 0; 0 | 0.81; 0 | 6.0; 0.7 |
| A, and the credit aims at 8 ms | 1.7; 0 | | | |
| **A, and the majority has 15 ms of grace** | 0.72; 0 | 0.01; 0 | 0.17; 0 | 6.0; 0.4 |
| A, and 60 ms | 0.14; 0 | 0.01; 0 | 2.0; 0 | 6.5; 0.5 |

Only the first and last columns say anything. In `metered` about two turns in five had late answers, whatever the variant, so something else causes those.

Beyond the peak, in thousands a second. The host withheld 0.2 to 1.5% of the closed loops, and 1.6, 3.9 and 3.0% of the open ones.

| closed loop; answered of the open load; of those, in time | `accounts`, asked 1,000 | `metered`, asked 1,300 | `norrland`, asked 2,500 |
|---|---|---|---|
| as it was | 360; 330; 281 | 571; 542; 445 | 1,368; 1,243; 1,028 |
| **A** | 369; 337; 331 | 589; 558; 515 | 1,404; 1,203; 1,066 |
| A, and a long path never counts as a queue | 384; 342; 329 | 611; 555; 484 | 1,395; 1,268; 984 |
| A, and it counts only while the rate is within 5% of its best | 356; 341; 334 | 615; 568; 516 | 1,376; 1,283; 1,073 |
| A, and the credit aims at 8 ms | 361; 344; 312 | 595; 565; 391 | 1,452; 1,220; 787 |
| A, and 15 ms of grace | 385; 354; 327 | 594; 566; 483 | 1,414; 1,253; 1,008 |
| A, and 60 ms | 396; 367; 322 | 622; 553; 474 | 1,391; 1,235; 1,014 |

The second and third rules of the path cannot differ from A in a closed loop, which is no overload. So the noise is about 4%.

In the simulator, five replicas had hiccups for a fifth of the time, and the connections relied on order. Of 27,136 commands at 90% of the capacity, with two executors a third slower for 0.3 s at a time, 11,426 were late. With A there were 34, about as many as the end of the run cuts off.
With four executors at half their speed for 0.1 s at a time, at 70%, 1,651 of 10,369 were late without A, and 13 with it. That is the test.

## Why the grace fades

The grace that was timed above was constant. It costs answers in time in an overload, and has two worse faults on paper. A lasting load would keep the majority that far behind, so callers who are connected straight to those replicas would all be late, and get no credit. And the loss of the quickest replica would be felt for that long.
So it is used up while the majority is behind, within a second, and comes back as quickly. **That form was not timed on a calm machine.**

We first took 60 ms, and two of the simulator's storms failed. One at a quick replica had this many answers in time, of a capacity of 10,000 a second:

| no grace | 15 ms | 20 ms | 30 ms | 60 ms |
|---|---|---|---|---|
| 9,169 | 8,695 | 8,466 | 8,280 | 8,087 |

The grace hides the queue, so the window probably doubles and then overshoots. So it is 15 ms, and a replica that is itself overloaded has none.

## Wrong guesses

- **The credit leaves a fifth unused.** While it rules, the executors are 88 to 95% busy. What was lost was lost to the slowest of them.
- **The verdict comes too soon.** It cannot come later: a slow spell of 0.4 s is just like the start of a lasting shortfall, which must be refused by then ([7510](7510-only-a-stall-is-excused.md)). No rule of `admit` was changed.
- **The rule of [8201](8201-an-overload-lengthens-its-own-path.md) strangles an overloaded cluster.** It did once, with five replicas on 18 crowded cores: a window fell to 160, the executors were 60% busy, and 70% of the peak was answered. On 32 cores neither way of relaxing it gained more than the noise, so it stays.

## What it costs

- The replicas' shares of the commands are uneven, and one that is always 2 ms slower gets only probes.
- A line that moves waits for what it has on its old link, so one of its commands can take two round trips.
- Each edge sends a replica that lags a spare copy of one command, about every other round trip.
- For up to a second, the loss of the quickest replicas can cost 15 ms more.
