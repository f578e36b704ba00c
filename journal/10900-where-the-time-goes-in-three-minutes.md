# 10900. Where the time goes in three minutes

**Problem.** The published figures come from runs of 10 to 40 s. Those end before a store has removed many receipts, or finished a merge.
**Three minutes are far worse. `accounts` misses 26%, since its executor is full on every replica. `metered` misses 1.8%, in one spell.** No answer was wrong.

These are single runs of 27700f6b, before any work on its speed: five replicas, four edges and the generator on 32 AMD cores with one disk, with all the keys.

```sh
go build -o bin/where ./test/where
WHERE=bin/where scripts/trial steady:accounts:180 saturated:accounts:14
```

## How long it took

| | the limit | measured | over the limit |
|---|---|---|---|
| a request's median, ms: `metered`; `accounts` | 1.1 [for a sync and its hops](6800-where-the-time-goes-before-the-rebuild.md#the-limit); the skeleton has 2.4 | 4.5; 6.0 | 4.1x; 5.5x |
| its p99 | the skeleton's 3.3 | 8.2; 115 | 2.5x; 35x |
| peak of `accounts`, thousands a second | about 900, below | 350 | 2.6x |

The limit of the peak is counted from processor time. At the peak a command costs five executors 2.8 µs each, and five merges 1.8 µs each. The loops and logs took 5.6 cores for all of it, and grow little with the rate, since their batches grow instead.
An edge takes 7.5 µs and the generator about as much again, of which perhaps half is for each command. So a command costs about 30 µs, and the 26 other cores could carry about 900,000, if nothing ever waited and busy cores did not slow each other.
They do ([7000](7000-following-the-executor.md#a-replica-is-slower-than-a-replay)). **So threads alone cannot reach 800,000: a command must also cost less.**

## Where it went

A range is over the replicas or the edges.

| | `accounts` at 300,000 a second | `accounts` at its peak | `metered` at 300,000 |
|---|---|---|---|
| the host withheld | 0.3% | 0.3% | 0.0% |
| missed in the worst 10 s; in all | 26%; 8.4% | | 1.8%; 0.14% |
| refused | 376,054 | 0 | 0 |
| ms at the gateway: half, 90%, 99%, the last | 6.0, 17, 115, 672 | half 43, 99% 184 | 4.5, 5.5, 8.2, 127 |
| in an edge: half, 90%, 99% | 4.9, 17-19, 100-142 | 37-47, 71-96, 157-358 | 3.8, 4.8, 8.6 |
| in a replica | 4.1, 10-13, 30-46 | 7-8, 17-19, 47-56; and one 10, 39, 184 | 2.6, 3.8-4.3, 5.0-6.3 |
| to a peer and back: half, 99% | 0.4, 2.0 | 0.4, 1.9 | 0.4, 1.5 |
| a sync: half, 99% | 0.5, 2.1 | 0.4, 1.5 | 0.4, 1.0 |
| **a replica ran for, cores** | 2.56 | 2.81 | 2.13 |
| computing: the executor | **0.85-0.89** | **0.94-1.04** | 0.53 |
| the protocol; the request path | 0.31; 0.13 | 0.31; 0.12 | 0.30; 0.17 |
| deltas and merges | 0.47 | 0.62 | 0.32 |
| sending and receiving | 0.34 | 0.31 | 0.35 |
| writing the log; sleeping and waking | 0.14; 0.17 | 0.14; 0.18 | 0.15; 0.18 |
| its threads waited for a core | 0.19 | 0.18 | 0.17 |
| its log waited for the disk, of the time | 74% | 67% | 70% |
| **an edge ran for;** of that, in sockets | 0.91; 0.44 | 0.66; 0.24 | 0.93; 0.51 |
| the machine was busy | 65% | 57% | 59% |

## Why the last were last

- **`accounts`: more work than one thread can do.** The executors are 87% busy on average, and the workload's begins come in turns that cost more than the average. Syncs and peers are as quick as under `metered`. At the peak, the slowest executor fell behind, and got a tenth of the others' commands to propose.
- **`metered`: one event.** Its worst 10 s began at 140 s, and hold three quarters of all that it missed. Nothing was answered for 41 ms at 145.5 s. The coordinator changed three times in the run, and two merges ended.
- The peak of `metered` was 470,000 after those three minutes, where a young store has 590,000.

Version 0.4 ran `accounts` first, while the host withheld 4.9%. It missed 33%, refused 237,988, and peaked at 358,000.

## What would be full next

To see that, we [gave every begin and end a canned reply](../experiments/hot-path/free-executor.patch), which makes the answers wrong and the executor nearly free. Three replicas and three edges then carried 1,030,000 a second on 18 Intel cores, in one run of 10 s with a tenth of the keys.

| for a command, µs | |
|---|---|
| the executor, with only decoding and sessions left | 0.30 |
| the protocol, on every replica | 0.45 |
| the request path, on the replica that proposes it | 1.15 |
| an edge, without its sockets | 2.4 |

We had expected the protocol's thread to be the next limit. It is not, up to about a million a second, and no function has over a tenth of its time. So we left it alone.
