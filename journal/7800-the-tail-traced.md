# 7800. The tail, partly traced

**Problem.** On a calm machine, three runs of `metered` at 300,000 a second missed 0.001, 0.018 and 3.1%, and `long-keys` once 1.4% ([6802](6802-where-the-time-goes-after-the-rebuild.md)). The aim is 0.01% in the worst of three minutes.

**That was neither reached nor timed again.** We built a recorder, but got no recorded run of five replicas on a calm machine: in one try the host withheld 30 to 65% of the cores, and the other failed in its set-up.
What follows is what a busy host and a lone replica could show. One cause was removed, and its gain for a cluster is not known. Both known issues about stalls stay.

## The recorder

[experiments/tail](../experiments/tail) has every loop, executor, log and generator note twice a millisecond how long it worked, ran, queued for a core and overslept, with its page faults and whether Go was collecting.
It then lists the spells in which requests were slow, with what each thread did in them. We chose that over Go's trace, which cannot tell a goroutine that runs from one whose thread has no core.
`agents` and `storefront` are two new mixes that nothing has been tuned to.

## No command stalls all replicas

A quorum cannot hide a stall that every replica makes at the same command, and processor time shows those even on crowded cores. So one replica ran with all the keys, on four such cores, once for each mix.

| | commands a second; seconds | the executor's longest job, ms of its own time |
|---|---|---|
| `metered` | 150,000; 25 | 3, in a collection |
| `agents` | 150,000; 25 | 6, of which much was the disk's interrupts |
| `storefront` | 100,000; 20 | 3, a step of the sweeper |
| `long-keys` | 150,000; 15 | under 3 |
| `accounts` | 120,000; 40 | 7 or less |

So in those spans the table's growth, barriers, cuts and the sweeper made nobody late. We had expected to find the cause there. The runs of `metered` ended before its ids began to expire.

## The core that takes the disk's interrupts

A profile of that 6 ms had the completions of writes in it. Our virtual disk has one queue, and the last core gets all its interrupts. The kernel counts that time as the interrupted thread's own.

| hashes in a ms of the thread's own time, three runs | core 30 | core 31 |
|---|---|---|
| 2,300 requests a second to the disk | 160 to 168 | 148 to 158 |
| 26,000 and 670 MB; five replicas have made [21,000 and 350](bugs/194-p99-passed-twice-its-baseline.md) | 159 to 163 | **91 to 107** |

[A claim](6801-a-core-for-each-thread.md) could take that core like any other, and among equally idle ones it came first. The thread would then never wait, and so never leave.
An executor that is 58% busy elsewhere would be about 90% busy there, for the whole run. That fits the run that missed 3.1%, whose median was slow too, **but we did not catch it happening.**
Now no thread claims a core that has had over twice its share of the devices' interrupts, and over a tenth.

## What is left, by size

- **The disk.** A lone log's longest writes took 15 to 42 ms, while other programs wrote too. Replicas that share a disk meet those together.
- **Go's collector.** It ran every 9 to 19 s, for 4 to 23 ms. Once it held the loop for 11 ms: its workers run on whatever thread is at hand, a pinned one included. Three quarters of a lone replica's garbage is its batches.
- **Page faults on a busy host.** An edge took 85 ms for one round with 3,250 faults, or 26 µs each.

## Claims while the host withholds time

6802 guessed that threads then get no core of their own. That is wrong for loops and executors, and right for logs.

| percent of the time with a core of its own | loops | executors | logs |
|---|---|---|---|
| `metered`, 30% withheld | 96 | 94 | 76 |
| `accounts`, `agents` and `long-keys`, 60 to 65% withheld | 75 to 82 | 72 to 91 | 17 to 32 |

A log then runs for only 4 to 7% of the time, which is about where a thread counts as quiet, though it queues for 14 to 16%. We left that rule alone. Most of its stalls were inside its writes, and no core helps there: the skeleton missed 90% on that host.

## Where accounts' time goes

This is 9d1b9c4c, before an end changed its call in place, in single runs of 10 and 14 s on five replicas and four edges. The columns are for two of the replicas and one edge. **The targets, 0.01% at 300,000 and a peak of 800,000, were missed.**

| | offered 300,000 | at the peak |
|---|---|---|
| the host withheld | 15% | 2% |
| answers a second; miss share | 215,000; 84% | 222,000 |
| ms in a replica: half, 99% | 20 to 25, 50 to 93 | 58 to 61, 237 to 736 |
| a sync: half, 99% | 1.1, 4.9 | 0.6, 2.5 |
| **the executor, cores** | **1.0** | **1.0** |
| the protocol; the request path | 0.27; 0.10 | 0.21; 0.11 |
| deltas and merges; the log | 0.27; 0.12 | 0.30; 0.12 |
| sockets; sleeping and waking | 0.27; 0.21 | 0.21; 0.16 |
| an edge, in all | 0.88 | 0.39 |

The executor is full, at 4.6 µs for a command. Two fifths of that wrote records, and a fifth loaded them.

## Two groups on one machine

These are single runs of 6 s with a tenth of the keys, tagged, through four edges. The host withheld 8 to 31%, and more with each run, so **they settle nothing.** Three groups would need more than 32 cores.

| peak, thousands a second | one group | two |
|---|---|---|
| `calls` | 100 | 114 |
| `metered` | 468 | 375 |

Under `calls` one group ran for 2.1 cores a replica and the other for 1.3, so its busiest customers may limit it too.
