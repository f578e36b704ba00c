# 10101. The threads that run lanes

**Problem.** Lanes divide a job of a millisecond or less. The threads must be cheap to wake and to join, on a machine where five replicas, four edges and the callers share 32 cores. And a helper that loses its core holds up every command of its replica.

**Decision.** Three threads and nine lanes where a replica has eight cores, two with six, and otherwise no lanes. Helpers sleep on a futex, claim no cores, and never spin. One that loses its core within a lane is moved to the executor's.

## Choosing

These are single runs of `accounts` with five replicas and four edges on 32 AMD cores, with a fifth of the keys: 7 s at 330,000 a second, and then 5 s of a closed loop. They used a sketch of the lanes, on an earlier form of this crew, which lent its core to every helper that was still at work after 0.3 ms.
Unless a row says otherwise, it has four threads, two lanes for each, jobs of up to 1,024, a least job of 64, loans, and `--threads 12`. The host withheld under 1% unless that is said. A long join is one of over 1 ms, at one replica, in 2 s of the peak.

| | missed, % | refused | peak, thousands | cores at 330,000 | long joins |
|---|---|---|---|---|---|
| one thread, no lanes | 13 (2.7% withheld); 7.6 | 71,198; 23,650 | 347; 404 | 16.2; 15.8 | |
| two threads | 0.05 | 0 | 480 | 17.2 | 4 |
| **three, with nine lanes** | **0.09** | 0 | **548** | 17.9 | 1 |
| four | 0.13 | 0 | 506 (2.7% withheld) | 18.3 | 8 |
| with 16 lanes | 1.4 | 0 | 540 | 18.4 | 1 |
| with `--threads 8` | 0.36 | 0 | 501 | 18.4 | 18 |
| with a least job of 192 | 0.32 | 0 | 516 | 17.7 | 7 |
| the first helper wakes the others | 0.51 | 0 | 548 | 18.3 | 3 |
| no loans | 0.91 (2.3% withheld) | 0 | 553 | 18.3 | 39 |
| helpers claim cores | 5.5 | 0 | 519 | 17.7 | 6 |
| helpers spin for 150 µs before they sleep | 0.93 | 0 | 505 | 20.3 | 17 |
| **beside four busy loops:** one thread | 6.4 | 13,889 | 359 | 15.9 | |
| four, no loans | 4.9 | 0 | 506 | 17.5 | 19 |
| four | 1.6 | 0 | 517 | 18.0 | 5 |

Single runs this short differ by a tenth in the peak, and several times over in a small miss share. So they show only this:

- **Any helper at all ends the refusals,** for one or two cores more in the whole cluster.
- **A fourth thread adds nothing.** A few customers have much of the traffic, so the heaviest lane sets the time. With four threads the executor waited for the last lane for 0.26 µs of each command's 1.12, and with three for 0.12 of 1.10.
- **Loans remove most long joins:** beside the busy loops at 330,000 there were 33 in 2 s, of 46 ms together, and with loans 2, of 3 ms. They do not raise the peak.
- **Claims lose.** Fifteen more claimed cores leave too few for all else. We had expected them to help, as [they do the executor](6801-a-core-for-each-thread.md).
- **Spinning costs two cores, and gains nothing.**

The least job of 96 lies between two that did equally well. Letting one helper wake the others halves the executor's cost of waking, but they begin later, and with two helpers it would save a fiftieth. It was left out.

## A loan

When its own lanes are done, the executor spins for 100 µs, and then sleeps 200 µs at a time. If a helper's own clock has advanced by less than half of such a sleep, the executor binds it to its own core, and undoes that after the job.
Without this the executor slept on a core that it had claimed, which the helper was not allowed to use.

- It asks the clock so that it does not move a helper that is only busy with a heavy lane.
- A thread that Go starts from a lent one inherits its single core. So a loan makes the next review of the claims check every thread, and there are no loans with `--pin-threads=false`.
- It cannot help if the host has taken the helper's virtual core.

The credit goes by how long the executor's thread has been in jobs, which includes waiting for helpers. So it needed no change.

## The real lanes, at full size

Five replicas and four edges on 32 AMD cores, with all the keys: 40 s at 300,000 a second, and then 8 s of a closed loop. One build, and single runs in this order.

| | missed, % | refused | median, p99, ms | peak, thousands | cores at the peak | the host withheld, % |
|---|---|---|---|---|---|---|
| one thread | 45 | 135,982 | 11.5, 88 | 324 | 15.4 | 7.9; 3.3 |
| three | 7.9 | 0 | 7.0, 27 | 484, while profiled | 20.6 | 6.3; 4.8 |
| one, beside four busy loops | 0.75 | 0 | 5.6, 16.4 | 355 | 15.1 | 0.4; 0.2 |
| three, beside them | 0.38 | 0 | 5.6, 14.3 | 551 | 20.2 | 0.1; 0.0 |
| three, with `--threads 11` | 0.016 | 0 | 4.9, 9.2 | 595 | 21.5 | 0.0; 0.1 |
| four, with `--threads 12` | 0.093 | 0 | 5.0, 10.8 | 603 | 22.6 | 0.1; 0.0 |

Lanes lowered the miss share in both pairs, and raised the peak by half. So they are on by default. Nobody has timed them with six cores.

Helpers count among the eight of `--threads`. We tried eleven in three more pairs, of 38 s and then 6 s:

| | missed with 8, % | with 11 | peak with 8, thousands | with 11 | the host withheld, % |
|---|---|---|---|---|---|
| first | 29 | 2.3 | 527 | 509 | 9.1; 7.1 |
| second | 0.016 | 0.024 | 582 | 588 | 1.7; 1.6 |
| third | 0.087 | 0.0017 | 604 | 595 | 0.8; 0.1 |

None had a refusal. The peak is the same. Eleven missed less in two pairs, but in just those the host withheld less. That does not show a gain, so the default stays at eight. It is worth timing again on a calm host.

## What stands in the way

**The peak is 550,000 to 600,000, where the target is 800,000.** In the profiled run a replica took 3.6 cores: the executor 0.86, its helpers 0.89, deltas and merges 0.71, and the protocol 0.33. Its threads also waited for a core for 0.8, and the machine was 67% busy.

- **The executor's thread is still full,** with its sleep at the join. In a profile on the Intel host, the deal and the loop took 29% of its time, and its own lanes 60%. A fourth thread does not help, since a job waits for its heaviest lane.
- **The cores run out soon after.** The nine processes take 36 µs of processor time for a command, so 800,000 a second would be 29 cores, and the generator needs about five. That is the roofline of this machine: about 750,000, with any number of threads.
