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
