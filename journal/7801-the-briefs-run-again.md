# 7801. The brief's run, made so that it cannot skip a step

**The question for separate machines.** With 40,000 connections and 20 million keys of `metered` at 300,000 commands a second, do checkpoints and a catch-up with a failover keep p99 within twice that of a build that saves nothing?
Do the bounds hold while a replica is down for 15 minutes, and does a power cut of all five under that load lose anything? One machine cannot say. Its generators and edges take the replicas' cores ([6802](6802-where-the-time-goes-after-the-rebuild.md)), and its replicas share one disk and one cache of pages.

## What the earlier runs lacked

| in [1974](1974-the-new-log-on-separate-machines.md), [2080](2080-the-briefs-run-traced.md) or [6803](6803-the-rebuild-on-separate-machines.md) | now |
|---|---|
| There was no baseline, since `metered` is nearly always in a checkpoint. | A run `held-off` comes first. The script checks that its program was built with `-tags nocleanup`. |
| The coordinator was not killed, and nothing said so. | Each fault must be marked just once, the catch-up must still be going on at the kill, and both replicas must vote again. |
| A generator or a whole run could be missing from the report. | Each part writes the plan, and a file when it ends a run. [The report](../scripts/machines-report) goes by the plan. |
| The bounds were printed, and watched only between faults. | They are watched throughout, and judged. |
| Power was cut only on a small store, at 15,000 commands a second, and the replicas kept their markers. | A run `cut` goes on with the mission's cluster and rate. The markers are removed, as by a reboot. |

**The audit alone cannot judge a power cut.** The commands in flight have no outcome, so its sums become ranges, and a lost millisecond would fit inside them. So 3,000 commands a second on other keys are recorded beside the load, and `check` judges each of those.

The audit after the cut starts from the load, and so `bench merge` now takes several sends of one generator. To count the keys afresh before the cut would be wrong: a hold whose settle had failed would lapse after that count, and look like money from nowhere.

## The rehearsal

`make rehearsal` runs the same commands in network namespaces, with file systems that lose what was not synced. Our kernel has no netem, so [test/machines](../test/machines) carries the packets itself, through tunnels, and delays each by 0.5 ms.

It ran with a fiftieth of the keys, on four crowded cores, so it says nothing of waits. Every step happened, no answer was wrong, the audit was exact before the cut, and the recorded load was linearizable across it.
The first rehearsal was refused by the report, rightly, since no checkpoint had ended in it. **The full size was not rehearsed.**

## The machines

In 6803 the skeleton itself missed a quarter, on five machines for replicas and ten for edges. A quorum hides two slow replicas, but nothing hides a slow edge: each of the ten could make a tenth of the requests late.
More edges also make more and smaller packs, and the tunnels charge by the packet. The edges and generators need about 17 cores and their tunnels, so five machines of 8 cores are half busy.
A short run of the skeleton then shows what each host withholds, and the worst machines can be exchanged before the long run begins. That is reasoning, and has not been tried.

## An audit that began too soon

One closed loop of `calls` under this script failed its audit, with counters 1% too low. Each generator began its audit two seconds after the run's end, whether or not the others had closed their holds. That run's logs were not kept.
With no pause, two runs of two failed in the same direction. With twelve seconds, both were exact. Generators now get ten, and the report refuses a run in which one took longer.
