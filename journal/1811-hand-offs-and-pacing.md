# 1811. Hand-offs, pacing and spinning

**Problem.** Outside the executor's queue, [a request's time](1810-where-a-slow-request-waits.md) is spread over many hand-offs. The aim is a p99 of 1.5 times the skeleton's for `norrland`, and twice for `metered`. **Both are missed.**

**The roofline** is the skeleton's p50 of 2.5 ms, and its p99 of 3.3 to 5.4 on different days, plus one pass through the executor, which adds 0.45 and 2.6. So the aim leaves almost nothing for any other hand-off.

## One setting to a run

`norrland` at 300,000 a second with 3% of its keys, for 4 s, on a 32-core AMD machine whose host took 1% or less. Each row is one run, but the first. The code is [first-switches.patch](../experiments/waits/first-switches.patch).

| | p50, ms | p99 | cores |
|---|---|---|---|
| as it was, three times | 6.0 to 6.1 | 11.3 to 13.6 | 12.0 to 12.4 |
| a batch every 250 µs; every 1,000 | 6.0; 6.4 | 12.5; 13.6 | 12.4; 12.1 |
| an extension waits for the coordinator's sync to end | 6.4 | 12.5 | 12.4 |
| only two replicas send the coordinator their unsynced votes at once | 6.1 | 13.1 | 12.3 |
| that, and a batch leaves together with the news of a sync: 37% fewer frames | 6.7 | 14.6 | 12.0 |
| all of those, with 250 µs | 5.9 | 11.0 | 11.3 |
| no garbage collection, and 16 threads | 5.8 | 12.5 | 12.5 |
| loops never yield to Go's scheduler | 6.1 | 12.0 | 12.0 |
| replicas' loops spin | 6.3 | 15.4 | 12.5 |
| executors and logs spin | 5.9 | 14.1 | 14.4 |
| all spin, and the edges too | 5.1 | 13.8 | 15.1 |

Spinning shortens every hand-off, and a turn from 84 µs to 25. Yet p99 gains nothing, and the generator's own lateness goes from 1.3 ms to 3.6. We take it that the kernel puts a waking thread behind a busy one although cores are idle, and does so more often the more are busy.
In calm runs, nine in ten of the executor's long jobs had lost their core.

## Many switches in one run

Runs differ by more than most changes do. So [knob](../experiments/waits/knob) throws each switch at random five times a second, and `effects` fits them all at once. The code is [switches.patch](../experiments/waits/switches.patch).

Each column is one run of 20 to 35 s with a twentieth of the keys, on a host that took under 1%. A cell is the change in percent that the switch makes by itself.

| | `norrland`: p50, p99, cores | `metered`: the same | peak of `norrland` | of `metered` |
|---|---|---|---|---|
| the standard error | 1, 3, 1 | 3, 5, 1 | 3 | 4 |
| **short passes do not count as busy,** on replicas | -4, +2, -8 | -1, 0, -6 | 0 | -1 |
| **and on edges** | -3, -1, -7 | -7, -7, -2 | +6 | 0 |
| a replica's busy loop lingers for 300 µs, and yields meanwhile | -7, -13, +3 | -11, -4, +2 | | |
| replies are written before the turn | -2, -9, +2 | -4, +1, +2 | +1 | -6 |
| replicas ask for short time slices | +3, +8, 0 | -3, -3, +1 | | |
| an edge's clients never leave its loop | | -7, -1, -8 | | |
| peers' batches are always read and described on a second thread | | | +6 | -3 |
| a turn proposes one batch at most | | | -3 | +2 |

**Chosen: the first two.** A loop always seemed full, so its clients always left for another thread. This saves a tenth of the cores, and hardly moves p99.

**Lingering is the next thing to try.** It is the only change that clearly shortened a p99. But when the host took 10% of the cores, it made that of `metered` 19% longer, and the suites have not run with it. Early replies gain on one load and lose on the other.
Two more sets of runs were lost to a host that took 25 to 50%. So fresh pages of the heap, the filling of new log files and pinned threads are still untested.

## What is left

With the chosen change and that day's leaner executor. These are single runs of 6 s with a twentieth of the keys, beside a skeleton whose p99 was 3.8 ms. The peaks are the means of the runs above.

| | p50, ms | p99 | missed | cores | peak |
|---|---|---|---|---|---|
| `norrland` | 5.4 | 11.3 | 0.008% | 10.4 | 1,122,000 |
| `metered` | 9.5 | 26.6 | 3.6% | 13.3 | 503,000 |

Longer runs miss more: 0.06% and 26% in those with the switches. By a profile on a busy machine the loop takes 0.56 µs for a command of `norrland`, of the 0.4 that it may. Taking in and proposing is 0.17, sending 0.09, and the pending set 0.09.

**Faults.** We meant to run at 70% of the peak, but 420,000 commands of `metered` a second turned out to be 83%. In 4 s with the coordinator killed, stopped, frozen for a second or stuttering, or with two replicas killed, 61 to 89% were late. None failed, and no answer was wrong.
There was no run without a fault at that rate. That aim cannot be met before the calm one is, and no design was built for it.
