# 370. The promises after the mends

[The promises](../docs/internals/promises.md) were checked again once the mends had been merged, by somebody who wrote none of the store.
No acknowledged command was lost, no replicas diverged, and no process crashed or passed its bounds. Three things broke a promise, and two of them still do.

## What was broken

**Two slow clocks put time behind (P21, P22, P26, P95). Still so.** All five replicas were killed, and three started, two of them with clocks two hours slow.
Commands were dated up to 186 ms early, until the other two were back. It is the README's "If replicas with slow clocks start while two others are down, time may lag",
and has its test. Stamps also lagged once by 258 ms, in a trial build, while two right replicas were frozen for 300 ms at a time beside two slow clocks.

**In a full store a refused gRPC call may not be counted, and no longer says so (P77). Still so at 562bf18, and new; mended in [421](bugs/421-a-refusal-hid-that-it-had-not-counted.md).** Since [360](bugs/360-a-full-store-lifted-bans.md), a budget
under `charge: always` that has no key gets a plain `OVER_LIMIT`, and nothing is charged. Before, the call failed with `RESOURCE_EXHAUSTED`. The verdict is right, and the guide describes it.
But a report of usage that was lost now looks like one that was counted. The fault suite's clerk takes every verdict for a charge, so four of its rounds failed:
both of the front ends, the one of backups in a full store, and the upgrade. The last two pass with `lookAtFailed` switched off. So does this, which shows it in 40 seconds:

```sh
go test ./test/faults -run TestLong -long -books -tls -rate 6000 -rounds 1 -clusters 1 -seed 372900 -repeat 2 -only 'flood of keys'
```

**Two fast clocks put time ahead (P21, P22, P26, P95). Mended** in [410](bugs/410-slow-echoes-let-fast-clocks-ahead.md). At 61a9206 the front ends' round with seed 370100 dated a command 60 ms
after its reply. With the starting peers frozen for moments, all five replicas came to lead by 630 ms, and lost that at 1%. The checker could not explain 57 groups of keys, restored backups among them, and explained
every one once it allowed for that lead. With the mend no stamp led its reply in 37 episodes of wrong clocks, 26 of them just before it landed, and that seed's times were right.

## What was run

Every node was its own process, on one crowded machine of 32 cores.

**A checker that shares no code with the store,** and is not in this repository, drove five replicas and two edges over RESP and HTTP. It searched for one order that explains every reply of
each group of keys, and restored backups against the same record. It has 57 kinds of episode. Beside kills, pauses, cuts and lost disks, they aim at the bugs that were mended: old disks at a
cold start, lost tails, garbled sectors, two wrong clocks, stranded retries, and mistaken runs of `init` and `restore`. Its requests aim at the wrong answers of scripts, `WATCH` and expiry.

| commit | rounds | episodes | commands answered | broken |
|---|---|---|---|---|
| 61a9206 | 5 | 143 | 5.1 million | the fast clocks |
| f3fa037 | 4 | 150 | 5.1 million | the slow clocks |
| 4418c81 | 2 | 67 | 3.2 million | |
| 562bf18, the last | 4 | 110 | 3.6 million | the slow clocks |

The last four were one round with 55 of the kinds mixed, one at the least bounds, one with the default flags, and one of wrong clocks. In them 8 groups of keys were too hard to decide,
and were not judged. Time had to be right to 5 ms with the default flags, and to 100 ms otherwise. A connected majority never went 3 s without answering. Of 263 false replies planted in
the mixed round's record, the search caught 246.

**The fault suite** played one round of each kind with new seeds, as root, so with power cuts on volumes.

| commit | kinds | faults | commands checked | failed |
|---|---|---|---|---|
| 61a9206 | front ends, backups, shares, upgrade, storms, upkeep | 524 | 3.9 million | the fast clocks |
| f3fa037, 4418c81 | starts, brief with scripts, clocks, hostile | 305 | 1.5 million | |
| 562bf18 | front ends twice, backups, shares, upgrade, storms, upkeep, starts | 708 | 4.5 million | the uncounted gRPC calls, and nothing else |

Clusters of 1, 3 and 7 passed at 61a9206 and 562bf18. Bounds were raised and lowered under load (P54) at 61a9206 only.

**Rights** (P79-P81, P86, P87) were tried at 562bf18 with 49,520 forbidden or harmless commands, alone and inside transactions, ids and scripts, while processes were killed.
None changed a budget or showed another tenant's value. No secret was logged, and a removed user's connections closed in 0.9 s.

**The cases that first showed** old machines that return, a rotten state that won the vote, guessed hashes, the attacks on the bounds and on Envoy, and purges all held, 25 of 25. They ran at 61a9206 only.

## What was not checked

| promises | why |
|---|---|
| P39, P46, P96, and the timeliness in P56 and P58 | The machine was far too busy to judge speed. The README says that the first three are missed. |
| P52, P53, and the ten minutes of P34 | They take a large store or a long run. No round lasted over eight minutes. |
| P41, P55, P59, P76, P78, P82, P88, P90, P92 | Nothing here aims at them. They rest on the project's own tests. |
| that a salvaged state is the newest (P68), a new address (P71), a bad certificate or rule file (P75) | The same. |
| P61, P62 | Only as far as the suite's hostile clients and tenants go. |

The README's other known issues were not provoked. Each still breaks a promise.
