# 1831. More threads for the executor

**Problem.** Even [a lean executor](1830-a-leaner-executor.md) limits the peak of `metered`, while half of the cores are idle.
[Entry 1602](1602-executors-that-own-their-keys.md) timed owners without sessions or a cluster. Here two designs were built into the replica,
and run with edges, the log and checkpoints. The generator found no wrong answer in either. They are in [experiments/executors](../experiments/executors).

## A stage that decodes and hashes

A second thread makes the plan of each job that waits behind another. The executor never waits for it, and plans a job itself if the plan is not ready.
Decoding and hashing were 13 to 20% of the executor, so we expected about that.

Each replica switched the stage on and off every 50 ms, at the peak with a tenth of the keys, on 16 AMD cores. These are the threads' own clocks, in ns a command:

| | the executor alone | with a plan from the stage | the stage itself |
|---|---|---|---|
| `norrland` | 418 | 423 | about 200 |
| `metered` | 1,158 | 1,196 | about 300 |

**It gains nothing.** A plan is 450 to 700 bytes a command, and the executor writes to it. We take it that bringing those over from another core costs what making them does.

## Owners

Each key belongs to one of three threads. They run the adds, debits, takes, windows and reads that change a record in place, unless an earlier command of
another kind has the same key or number. So they never meet, and share one table. The executor is the first owner. It then runs all that is left, and keeps the sessions.
The owners spin for 400 µs between jobs, and need the stage above.

Single runs on 32 AMD cores, with a quarter of the keys:

| | one executor | three owners |
|---|---|---|
| `norrland`, peak | 724,000\* | 767,000 |
| its cores | 12.8\* | 20.7 |
| its executor, ns a command, with waiting | 800\* | 956 |
| `metered` at 300,000 a second | kept up | 262,000 |
| its executor, ns a command | about 2,250 | 3,160 |

\* The host took 15% of the cores' time. On a calm one, a slightly earlier build reached 890,000 to 1,000,000 on 14 cores.

On `norrland`, sharing out took 160 ns, collecting 52, and the sessions and the rest 268. That alone is beyond the target of 400, however many owners there are.
On `metered`, ids, holds and `TH.ALL` stay with the executor, and they are most of its work.

## What stays

**One executor,** with no setting. The only stage that paid is one that was there already: the checkpoints' worker now deals the changes out, in bulk and seconds later.

Three designs have now lost to the cost of handing single commands between cores. What is left is to hand over nothing: whole machines that each have their own
keys, sessions and log. A split into groups does that.
