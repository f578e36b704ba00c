# 8000. Every target of 0.4, and where the time goes

**Problem.** The published tables were older than accounts and the new credit, and most targets for faults and overload had never been timed on calm cores.
**Short commands now meet their target in most runs, and a replica that fails is hardly felt. Every peak is missed, since the executor is full. A tenant beside a storm, and two storms in five, are missed too.** No answer was wrong.

All runs have five replicas and four edges on 32 AMD cores, with one disk. We took seven machines. Each host withheld at most 0.1% of 24 busy cores at first, so none was given up. One turned busy later.
The figures are of 2e8088db unless another commit is named. Its three whole runs are in [runs.txt](../docs/benchmarks/runs.txt), and the host withheld 0.6, 0.1 and 0.0% of them. They last 10 to 40 s, where the targets ask for a minute.
One change to the credit and to HTTP's storms came after them, in 1b8c7111. Only the overload and the tenant were timed again, with 0521acc5, which has it.

## The main job

Figures are in the order of the runs. Version 0.3, dab38e5e, ran before each, with today's generator, for 8 to 10 s. The host withheld 7.4% of its first steady `metered`, and at most 1.7% of the rest.

| | 0.3 | now | target | | for a miss: the roofline; two designs that were timed |
|---|---|---|---|---|---|
| missed at 300,000, %: `norrland` | 0.15, 0.043, 0.027 | 0, 0, 0 | 0.01 | met | |
| `metered` | 16, 1.5, 0.83 | 0.012, 0.005, 0.0003 | 0.01 | **missed** once | [6800](6800-where-the-time-goes-before-the-rebuild.md#the-limit); [claims on cores and their rivals](6801-a-core-for-each-thread.md). What is left is [only partly traced](7800-the-tail-traced.md). |
| `flat`, `long-keys`, `combined` | | at most 0.0011 | 0.01 | met | |
| `holds` | | 0.089, 0.0009, 0.0004 | 0.01 | **missed** once | Not traced. |
| mixes that nothing was tuned to | | `agents` and `storefront` were not run | 0.01 | unknown | |
| `requests` | | 63, 65, 63 | 0.01 | **missed** | It is beyond its peak. |
| at 200,000: `calls`; `plans` | | 57, 57, 54; 71, 66, 72 | 0.1 | **missed** | So are these. |
| `accounts` | | 5.2, 0.81, 0.73 | 0.01 | **missed** | [8100](8100-accounts-instruction-by-instruction.md#the-roofline); [a second thread, and more busy records](8100-accounts-instruction-by-instruction.md#what-lost), in replays only. |
| p99 over the skeleton's: `norrland` | 4.2, 3.6, 3.8 | 1.85, 2.28, 1.92 | 2 | **missed** once | As for `metered` above. |
| `metered` | 11, 6.6, 6.2 | 3.10, 2.32, 2.28 | 2.5 | **missed** once | The same. |
| peak, thousands: `norrland` | 908, 1,031, 1,093 | 1,335, 1,343, 1,342 | 2,000 | **missed** | [6800](6800-where-the-time-goes-before-the-rebuild.md#the-limit); [packs](6500-the-pack-is-the-unit.md), and [one sequence without votes](6400-fast-ballots-stay.md). |
| `metered` | 532, 604, 616 | 545, 586, 586 | 1,200 | **missed** | [7000](7000-following-the-executor.md#the-roofline-in-instructions); [one path for every check](6000-one-path-for-every-check.md), and [cells that stay decoded](7000-following-the-executor.md#what-was-timed). Records changed as bytes were not built, and [several executors](1602-executors-that-own-their-keys.md) were timed only before the rebuild. |
| `requests` | | 151, 207, 171 | 500 | **missed** | The same. |
| `calls` | 80, 98, 96 | 125, 139, 143 | 350 | **missed** | The same. |
| `plans` | | 97, 104, 106 | 300 | **missed** | The same. |
| `accounts` | | 346, 384, 422 | 800 | **missed** | 8100, as above. |
| lone requests on 40,000 connections, % | | 0.79, in one run with a tenth of the keys; 16,000 were not run | 0.1 | **missed** | [7700](7700-a-crowd-in-rounds.md#the-roofline); batches, and rounds. |
| round trips in a pipeline's median | 4.45 | 3.7, not timed again | 3.5 | **missed** | [6401](6401-four-delays-under-load.md#what-is-left); the second design is only a sketch. |
| p99 in a merge; a catch-up; a backup, against no cleanup | | 0.89; 1.16; 1.16 times, in one earlier run, and up to 1.49 in [another](6302-cleanup-and-catch-up-against-a-baseline.md) | 1.2 | not timed again, nor on a slow disk | |
| memory for the same keys | | 2,197 MiB resident for `norrland`; 0.3 was not measured beside it | no more | unknown | |

**The peak of `metered` is no higher than that of 0.3.** Ours follows 40 s of traffic and 0.3's only 10, so ours has more ids and holds to end. On a young store it was 594,000.

On another machine, the first whole version, e883ede, had a p99 of 15.1, 13.1 and 11.0 ms on `norrland`. It missed 0.068, 0.058 and 0.003%, and peaked at 741, 726 and 916 thousand.
One Valkey 9.1 did the job of `calls` there at 49.7, 49.2 and 51.7 thousand with no disk, and at 35.8, 37.9 and 37.8 when it synced. So `accounts` does about seven to eight times what it does, where the aim is ten.

That machine also ran two trials of `accounts`, with 5df44ed6. It became a quarter quicker between its first turn and its last, for e883ede too, with next to nothing withheld.

| | figures | the host withheld, % |
|---|---|---|
| begins and ends evenly mixed, by a warm-up of 3 s at half the rate: missed, % | 8.3, 11.2, 0.0101 | 0.6, 2.9, 0.0 |
| the peak of one group, with a quarter of the keys, thousands | 356, 463 | 0.8, 0.0 |
| two groups on the same 32 cores | 441, 468 | 1.3, 0.2 |
| three | 402, 515 | 5.7, 0.1 |

We had hoped that [the workload's beat](8100-accounts-instruction-by-instruction.md#in-a-cluster) was the whole miss. It is not: both bad runs were worst from the 36th second, when old receipts begin to be removed. Groups on one machine add a quarter at most.

## Faults and overload

These have `metered` with a tenth or a twentieth of the keys, and the host withheld at most 0.7% unless that is said.
The capacity is only roughly known. In steps of 5 s with 5a3419e0, of which 7% was withheld, 400, 440, 480 and 520 thousand a second missed 1.05, 4.0, 1.5 and 32%. With 0521acc5, and 1.1% withheld, they missed 21, 1.6, 2.3 and 14%.
So no step met the definition, which allows 1%, and the first step after a load is erratic. We take the capacity to be 480,000, which is on the high side.

| | 5a3419e0 | now | target | | for a miss |
|---|---|---|---|---|---|
| storms at 85% that end in 2 s | 9 of 14, by RESP and the Go client | 1 of 5, chosen for being hard; [8 of 11](8200-a-decoy-for-storms-of-dials.md) on the way, most by HTTP and gRPC | all | **missed** | [7500](7500-the-queue-is-measured.md); two credits, and [the designs for HTTP](8200-a-decoy-for-storms-of-dials.md#the-designs). Named deadlines and the other timeouts were not run. |
| answers in time in a minute's overload | 277,000 of 1,050,000; 2.2% withheld | 430,000 of 1,440,000, with a p99 of 55 ms; 0521acc5, 1.4% withheld: 356,000, and 160 ms | 85% of the capacity | **missed** in one of two | [8201](8201-an-overload-lengthens-its-own-path.md#the-designs). Those two ran on different machines, so we cannot say whether the last change cost that. |
| missed at 70%, %: the coordinator killed, frozen or slow, stops, and two killed | 0.32 and 0.01, by mistake at 51%; b94603d7 at 70%: 3.6 | 0.09; [three earlier runs](8302-a-restart-beside-others.md#real-processes), with stops and two killed: 0.25, 0.48, 0.09 | 0.1 | **missed** in two of four | [7601](7601-where-a-fault-at-the-peak-is-felt.md), with two designs; [8302](8302-a-restart-beside-others.md). |
| all restarted in turn | 0.101, at 51% | 0.089 | 0.1 | met, in one run | |
| silence at a kill, after 40 s of a closed loop with two replicas slowed | at most 36 ms | not run again | 100 ms | met | |
| a replica that was down for 15 minutes votes | | [34 s](8401-the-briefs-run-whole.md) on crowded hosts; a wiped one 8.6 s here | 15 s | **missed** | [8301](8301-where-a-rejoin-takes-its-time.md); fresh cuts, and donors that do not rest. |
| [a tenant](../experiments/rival-tenant/beside-a-storm) at 50,000 a second, %: alone; beside a bulk load; large commands | 0.05; 0.082; 0.027 | 0.16; 0.067; 0.04. With 0521acc5: 0.063; 0.19; 0.073 | 0.1 more | **missed** once, by 0.03 | Not traced. |
| beside a storm | 42 | 20; with 0521acc5, 32 | 0.1 more | **missed** | [8201](8201-an-overload-lengthens-its-own-path.md#the-designs), with three designs. |

In the run that missed 0.09%, no fault made more than 1 ms of traffic late, and a calm second made 6.
`make p99` passed once, with 5df44ed6: 1.02 times the baseline in checkpoints, 1.42 in catch-ups, and no request missed.

These storms lasted. A cell has the percent in time in each of the five seconds after the cause.

| | 5a3419e0 | now |
|---|---|---|
| `crowd/replicas/stall` | 10 13 12 6 10 | 11 15 11 17 11 |
| `gateways/edge2/restart` | 0 8 89 100 100 | 4 74 95 100 100 |
| `gateways/replicas/stall` | 2 48 82 98 99 | ended |
| `redis/edge1/surge` | 41 60 53 82 31 | not run; it ended on the way |
| `go/replicas/stall` | 18 98 98 99 99 | 5 77 97 98 98 |
| `go/edge2/surge` | ended | 85 99 99 95 18 |

**Only the first shows no sign of ending, and it is not traced.** The Go callers were themselves 0.4 to 0.7 s late, so those rows say little about the store.

## Where the time goes

These are single runs of 14 and 12 s, with [test/where](../test/where) and all the keys. The host withheld 0.1%. A range is over the five replicas or the four edges, and cores are their mean.

| | the limit | measured | over the limit |
|---|---|---|---|
| a request's median, ms: `norrland`; `metered`; `accounts` | 1.1 [for a sync and its hops](6800-where-the-time-goes-before-the-rebuild.md#the-limit); the skeleton 2.4 | 3.6; 4.4; 5.0 | 3.3 to 4.5x; 1.5 to 2.1x the skeleton |
| its p99 | the skeleton 3.3 | 6.3; 7.6; 13.6 | 1.9x; 2.3x; 4.1x |
| peak of `norrland`, thousands | 4,300, to receive and log the bytes | 1,342 | 3.2x |
| peak of `metered`; of `calls` | 2,500; 830, by a prototype with all keys in the cache | 586; 139 | 4.3x; 6.0x |

| | `accounts` at 300,000 a second | `metered` at its peak, 594,000 |
|---|---|---|
| ms at the gateway: half, 90%, 99% | 5.2, 7.7, 17 | 27, 39, 56 |
| in an edge | 4.3, 8.5-8.7, 18-19 | 30-33, 46-47, 50-78 |
| in a replica | 3.2-3.5, 4.9-6.8, 9-19 | 8-12, 18-23, 44-48; and one with a median of 186 |
| to a peer and back: half, 99% | 0.4, 2.4-4.1 | 0.7-0.9, 4.7-7.3 |
| a sync: half, 99% | 0.5, 1.9 | 0.6, 1.9 |
| **a replica ran for, cores** | 2.32 | 3.05 |
| computing: the executor | **0.65-0.79** | **0.71, and 0.94-1.00** |
| the protocol; the request path | 0.32; 0.13 | 0.47; 0.24 |
| deltas and merges | 0.33 | 0.50 |
| sending and receiving | 0.36 | 0.33 |
| writing the log; sleeping and waking | 0.14; 0.18 | 0.14; 0.30 |
| its threads waited for a core | 0.24 | 0.56 |
| its log waited for the disk, of the time | 72% | 62% |
| **an edge ran for;** of that, in sockets | 0.89; 0.50 | 0.80; 0.29 |
| the machine was busy | 56% | 64% |

**The last are last because their executor is slower, with the same work.** Under `accounts`, the quickest executor took 0.65 of a core and its replica had a p99 of 9 ms, and the slowest 0.79 and 19 ms. At the peak, one replica took 1.00 of a core and fell behind, where the quickest took 0.71, and the edges sent it next to nothing.
We take that for [busy cores that share a real one](7000-following-the-executor.md#a-replica-is-slower-than-a-replay).

## What stands in the way

- **One thread applies every command, and is bound by instructions.** It is full at the peak while a third of the machine idles. Each further step is worth 1 to 3%. What is left is [a thread that reads ahead](8100-accounts-instruction-by-instruction.md#what-lost), fewer records for a command, or groups on machines of their own.
- **At 300,000 a second, `accounts` has a quarter of an executor to spare,** so it makes up a delay slowly, and a slower host uses that up.
- **A storm keeps the credit full,** and so another tenant's commands queue behind it. [Holding it like a bulk load](8201-an-overload-lengthens-its-own-path.md#the-designs) gave 1.7%, but left its user a fifth of the capacity.
- **Beyond the peak of whole calls, p99 is still 0.1 to 0.9 s,** though the median is 10 to 12 ms. That was not traced.
