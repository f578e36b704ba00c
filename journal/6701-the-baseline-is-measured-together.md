# 6701. All processes measure the baseline together

**The problem.** The credit could keep 220 ms of work in flight, where nothing can be refused. It had four estimates of the round trip, each of which could take its own queue for a slow cluster.

**The roofline.** One baseline of work keeps a cluster busy, and all the rest is a queue. For 20 ms, the wait here (3 ms) and the round trip must leave room for the tail, so about 10 ms may be in flight.

**Why it is hard.** A cluster that has become slower to answer, and one that can do less, look the same from outside: the rate falls and the round trip grows. The first needs more in flight, and the second less. Only an experiment tells them apart.
And to one edge of four, a full cluster *is* merely slow: if it sends more, it gets more, at the others' cost. So any experiment that a process makes alone ends in a race.

| design | result |
|---|---|
| The allowed trip fades, and doubles when a quarter of the rate is lost | In the model, a step from 5 to 60 ms gave waits of 430 ms. |
| The same, with a jump that is undone if the rate does not come back ([code](../experiments/storms/fading-credit.go.txt)) | It can rest at any rate at which the round trip equals the allowed one: 5,000 a second of 20,000, for good. |
| **Drain, and time the next command. All do so at each half second of the cluster's time** | Chosen. The step gave 97 ms, and the old rules under 120. |
| The same, but each at its own moment | A planted bug. Four edges miss 85% in time. |

What the drains needed, by the answers in time of 10,000, at four edges in the simulator:

| | |
|---|---|
| end at the first reply | 5,896: the first edge to be drained made a queue for the others to time |
| a slow baseline spaces its own drains | 4,552 to 7,684: an edge that was wrong skipped the drains that would have shown it |
| hold the drain for one and a half round trips, take its shortest, and space by the least baseline for a long while | over 8,500 |

Drains cost 0.4% of the rate in an overload in the model, and about 4% in the simulator, and nothing while credit is to spare. It is given up if what is in flight does not come back: stragglers after a freeze once held one for 0.3 s.

## One round trip did not do

I meant to allow 10 ms at all times. Real replicas that share cores need larger batches to be quick, and their round trip is 8 to 10 ms however little is sent.
A new edge at 8,000 requests a second stayed at a limit of 73 to 240, and refused 8,000 commands, on a cluster that could do several times as much. So 20 ms are added under the usual load, and below the starting credit. They go when the load surges, so another user's round trips are long for only the first moments of a storm.

That was still too tight. A replica stayed at 10 ms for as long as edges kept it busy, and an overload's credit carried less than the usual load, so that it never ended.
The credit now also allows for the round trip of the usual load, and a load that is all patient gets the 20 ms. `metered`, saturated, in thousands a second:

| | old rules | first landing | now |
|---|---|---|---|
| three replicas on two cores, twice each in turn | 124, 138 | 87, 105 | 138, 147 |
| a calm machine, three times each in turn; "now" has other changes too | 577 to 624 | | 600 to 648 |

At 300,000 a second, 0.003 to 0.018% were late there, against 0.003, 0.04 and 15%.

A replica also held back the bursts of an edge that had already limited them. With slow disks and a failover, 89% were answered within four syncs in the simulator. Better guesses gave 96%. Taking 4,096 from edges at all times gave over 99%, but a storm after a freeze no longer ended. So a replica does that only when the cluster slows.

- The best rate over four intervals flattered a real cluster by up to twice, since replies come in clumps. It is now a mean that fades over eight.
- Drains four times a second cost about a third of the rate, by the traces, on five replicas that shared two cores.
- With erratic round trips, a drain finds the shortest. Without the term for jitter the model served 5,000 a second of 12,000.

## What stands in the way

- The baseline is inferred. Replicas know their disks' and links' times, and could say them in a pong. Drains and guesses could then go, which are half of the credit's code.
- The rules have many thresholds, and the simulator's storms pass narrowly: several small changes to the credit each failed one of them.
- On a slow disk, a drain makes one round trip's commands wait for up to three.
- An edge of 0.3 does not drain, so during an upgrade the others can take its queue for distance.
- Where capacity grows with the backlog, an overload's tight credit serves less than the loose one did. A load between the two can stay overloaded.
