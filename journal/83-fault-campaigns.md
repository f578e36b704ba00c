# 83. The fault campaigns, and what they found

[The promises](../docs/internals/promises.md) lists the checks. These are their recorded runs up to 6119797, and every failure that they found.

## Each promise, at 6119797

"Held since" means that an earlier commit [failed](#failures). The ordinary tests under `internal/` passed there too, without the race detector; Envoy's was not run again. More than two threads were tried in only eight rounds.

| promise | result |
|---|---|
| An acknowledged command is durable on a majority, and survives any crashes. | Held. |
| Keys are linearizable, and one connection's commands on a key keep their order. | Held since a0408ed. |
| Conflicting commands apply in one order everywhere. | Held. |
| A connected majority keeps answering. | Held since 79d5594. |
| During checkpoints and catch-up, p99 stays within 2x of baseline. | **Not judged at this commit.** It was 1.07x and 1.23x at 16b2db5, over a noisy baseline, and 1.12x and 1.10x at 3e5fedd, [on separate machines](81-runs-on-separate-machines.md). |
| A minority never answers wrongly. | Held. |
| Files stay within `--max-disk`, whatever the uptime and whoever lags. | Held. |
| A replica stays within `--max-memory`. | Held since bbb1602. |
| A replica with an old or empty disk catches up before it votes or answers. | Held since 17e6bdb. |
| An edge's retries never charge twice ([edges](../docs/concepts/edges.md)). | Held. |
| `TH.ONCE` runs once, and repeats its first reply through any replica. | Held. |
| `TH.ALL` charges all or nothing; a hold comes back unless it is settled. | Held. |
| After `TRYAGAIN`, `LOADING`, `CLUSTERDOWN` or `OOM` a command did not run; after `UNKNOWN` it runs at most once ([commands](../docs/reference/errors.md)). | Held. |
| A full bound refuses new keys with `OOM`, and existing keys keep working. | Held. |
| One wild clock cannot expire keys or refill buckets. | Held since 7f4d692. |
| Under `--strict-start`, one disk that was rolled back unseen does no harm ([runbook](../docs/operating/runbook.md#what-a-replica-does-when-it-starts)). | Held since 858a600. |
| Any three intact replicas resume service after a power cut ([runbook](../docs/operating/runbook.md)). | Held since 79d5594. |
| A damaged folder is rebuilt, never read as a shorter one. | Held. |
| A replica whose write fails exits, and can come back. | Held. |
| A replica that is told to stop does so cleanly. | Held. |

## The last check

[Entry 97](97-changed-tests-and-a-last-check.md) has a later one.

These ran at 6119797, once each, as root, on the binary that `make build` gives. Whoever ran them had written none of the store. The flags are those of `go test ./test/faults -run TestLong -long`.

| flags | rounds | faults (power cuts) | commands answered and checked | lost; refused | verdict |
|---|---|---|---|---|---|
| `-seed 67000` | 10 | 647 (149) | 20,540,140 | 141,619; 2,991,346 | passed |
| `-seed 67100 -hold 200ms -rate 6000 -volumes=false` | 6 | 338 (0) | 1,572,574 | 17,700; 240,824 | passed |
| `-seed 67200 -hold 50ms -rate 6000` | 15 | 967 (223) | 3,294,932 | 32,774; 626,182 | passed |
| `-seed 67300 -hold 500ms -default-threads` | 5 | 326 (74) | 8,660,158 | 67,417; 1,064,466 | passed |
| `-seed 67400 -kind mixed -hold 500ms -rate 6000` | 6 | 609 (129) | 7,345,996 | 81,278; 1,158,145 | passed |
| `-seed 67406 -kind mixed -hold 200ms -rate 6000 -default-threads` | 3 | 304 (62) | 2,252,729 | 25,943; 447,862 | passed |
| `-seed 67500 -kind roomy -rate 6000 -volumes=false` | 1 | 42 (0) | 1,062,611 | 6,087; 87,505 | passed |
| `-seed 67600 -kind clocks -repeat 2 -rate 6000` | 6 | 90 (18) | 1,492,076 | 8,832; 55,409 | passed |
| `-seed 67700 -kind hostile -only 'bounds raised' -hold 500ms -rate 6000` | 2 | 18 (14) | 384,758 | 1,461; 19,713 | passed |
| `-seed 67800 -kind hostile -only 'slow links' -repeat 4 -hold 500ms` | 2 | 18 (2) | 1,074,610 | 1,656; 155,807 | passed |

No promise was broken in these, and no key was undecided. There were 1,089 checkpoints and 3,971 compared digests. The peaks were 15.4 of 16 MiB of disk and 112.7 of 160 MiB of memory, and the longest wait for a whole majority and the edge was 4.10 s. The machine was overloaded, at load averages of up to about 200 on 32 cores.

**One more round failed:** seed 67700, with the suite as it was at 6119797. It gave the replicas a bound of 1 GiB on volumes of 64 MiB. The mixed rounds and the last two rows have the mended suite of 2110e4f. [Entry 67](67-a-check-after-the-replacements.md) of the journal tells of that, and of the other tests that were changed.

The simulator passed 6,000 seeds from 6,700,000, and 300 hostile ones from 6,800,000.

**Not run at this commit:** the full 100 million commands of `make faults-long`, five machines, most checks by hand, the race detector, `make mutants`, the fuzzers and the models.

## One machine

`make faults` as root: up to four clusters at once on a busy, shared machine, each offered 100,000 commands a second (seed 900: 50,000). From c225006 on there were up to nine, at the rates of the `Makefile`. All had bounds of 16 MiB of disk and 160 MiB of memory. A fault is one act: killing three replicas at once counts once. Commands that were refused or lost were judged too, but are not counted here.

| commit | seeds | faults | commands answered and checked | checkpoints | broken promises |
|---|---|---|---|---|---|
| c109221 | 100 to 108 | 528 | 24,286,915 | 698 | none |
| 8500e8a | 109 to 123 | 904 | 48,418,987 | 1,701 | none |
| 428c175 | 124 to 138 | 918 | 40,700,304 | 1,410 | none |
| c867524 | 139 to 156 | 1,097 | 40,455,870 | 1,345 | one stall, seed 146 |
| 30b461d | 157 to 161 | 320 | 12,282,657 | 401 | none |
| 249709f | 900 | 64 | 2,142,907 | 90 | none |
| 2ab4d5a | 901 to 908 | 527 | 22,864,448 | 772 | none |
| 655cf7e | 910 to 921 | 780 | 33,949,108 | 1,136 | none |
| bd905dd | 1000 to 1035 | 2,339 | 81,351,543 | 2,660 | none |
| 6f3c32b | 2000 to 2008 | 580 | 19,145,517 | 613 | none |
| c225006 | 1 to 25, and the 24 brief and threaded rounds | 3,098 | 55,704,395 | 1,982 | two misdated replies, seed 20003 |
| 7f4d692 | 1 to 65, and those 24 | 5,702 | 122,765,994 | 4,140 | none |
| 8385491 | 1 to 54, and those 24 | 4,980 | 123,266,096 | 4,363 | none |
| 6bad6ab | 1 to 56, and those 24 | 5,113 | 125,069,912 | 4,469 | none |
| 6119797 | the 56 of [the last check](#the-last-check) | 3,359 | 47,680,584 | 1,089 | none |
| **in all** | | 30,309 | 800,085,237 | 26,869 | one stall, and two misdated replies |

The peaks were 15.4 MiB of disk and 112.7 MiB of memory. But for that stall, the longest wait for a whole majority and the edge, restarts and catch-up included, was 4.75 s. The table leaves out the rounds in which failures were hunted ([journal 33](33-a-strict-start-that-was-not.md) [and 37](37-hunting-rare-failures.md)).

Seed 146 found the third of the stalls under [Failures](#failures). It passes at 30b461d, and so do 40 power cuts aimed at that stall. Seed 2, at 50,000 commands a second, found the first two, and passes at c867524; so do the five seeds that reproduced the second. The earlier builds in this table had the second and passed all the same, which shows how much a pass can miss. A seed's story changes whenever a scenario is added.

## Five machines

Five 2-core virtual machines, and a sixth with an edge and 20,000 commands a second. The bounds were 32 MiB of disk and 192 MiB of memory. Power cuts dropped the machines' unsynced writes. Partitions, slow and full disks, and clock jumps of two and four hours were the machines' own too.

| commit | power cuts on one, three, all | of them in a checkpoint | other faults | commands recorded | verdict |
|---|---|---|---|---|---|
| 717f718 | 12, 13, 11 | not aimed | | 5,432,366 | **Failed:** reads out of order on 4 keys; 7 keys undecided |
| 4823fed | 12, 13, 11 | not aimed | | 5,035,635 | passed |
| a1e21ab | 2, 2, 4 | 6 | 4 partitions, a slow disk, a full disk, 3 clock jumps | 2,942,367 | passed |
| 8500e8a | 6, 9, 9 | 3 | 6 partitions, a slow disk, a full disk, 3 clock jumps | 3,836,546 | passed |
| bd905dd | 6, 9, 9 | 3 | the same, on the same schedule | 3,934,454 | passed |
| c225006 | 6, 9, 9 | 3 | the same | 3,913,803 | passed |
| 7f4d692 | 6, 9, 9 | 3 | the same | 4,103,519 | passed |
| 8385491 | 6, 9, 9 | 3 | the same | 4,146,429 | passed |
| 6bad6ab | 6, 9, 9 | 3 | the same | 4,124,841 | passed |

In the runs that passed, no digests differed, no minority acknowledged, and the peaks were 12.5 MiB of disk and 115.7 MiB of memory. The slowest probe of a connected majority waited 1.19 s at c225006, 1.05 s at 7f4d692, 0.72 s at 8385491 and 1.30 s at 6bad6ab; before, none had waited a second. To cut the power in a checkpoint, the replicas were first frozen in it. At 6bad6ab a power cut tore a line of one machine's sampler log, so its peaks were read from that log by hand.

## The simulator and the fuzzers

The seeds were run by the store's authors: `go run ./internal/sim/simulate -seed 1 -seeds 1000000`, in blocks of 10,000.

| commit | seeds | result |
|---|---|---|
| 18546d8 | 1 to 200,000 | all pass |
| 10167e4 | 200,001 to 475,000 | all pass but 423469, on which the judge's search gives up: undecided, and not a pass. [A better search](35-lost-replies-by-the-dozen.md) passes it at 937b18b |
| 24fa691 | 45,000 from 3,100,001 | one hang, seed 3119655, [mended](36-attacking-the-start.md) in 8194dd8 |
| **7f4d692** | **1 to 1,000,000** | **all pass**, and none is undecided |
| 8385491 | 1 to 340,000 | all pass, and none is undecided |

The million struck 21.8 million faults and judged 138 million requests. The hardest history took 172,280 steps of the 2,000,000 at which the search gives up. Its rarest paths were a renumbered stream (1,587 times), a barrier captured by one replica alone (1,609), a checkpoint between barriers (4,814), an unseen rollback (4,863) and a resumed transfer (12,182).

Earlier campaigns found the bugs in [journal entries 05](05-truncation-and-catch-up.md) [and 06](06-first-working.md). Each of the 20 fuzzers has run for 10 minutes and found nothing, at 7f4d692, with one worker each on a busy machine.

## Failures

| found at | what broke | mended in |
|---|---|---|
| ce1624b | With the least memory bound, no key fitted. | 0ee6be8 |
| 717f718 | Two pipelined reads of one key took effect out of order. | a0408ed |
| 4823fed | Three sound replicas stalled, because one had been started strictly long before. | e606171 |
| c109221 | A coordinator with a hung disk, behind a bridge, stalled the sound majority on the far side. | dea20f5 |
| c867524 | A rebuilt replica answered, all power was cut a moment later, and it and two others did not resume until a fourth came back. Nothing was lost. | 79d5594 |
| before a449e29 | **Under `--strict-start`, a rolled-back disk lost acknowledged charges**, in 11 rounds of 12 with faults of 200 ms. Faults of a second had hidden it ([journal 33](33-a-strict-start-that-was-not.md)). | a449e29 |
| a449e29 | **Two more ways to diverge**, found by hand and played in the simulator: an old disk's clean votes, and a replaced disk beside a wiped peer. Also two smaller holes in reserving, and a name that could be drawn twice ([journal 36](36-attacking-the-start.md)). | 47b2cc0, 17e6bdb, 858a600 |
| before a2bcce1 | Unfinished HTTP headers took a replica to 1,231 MiB under a bound of 1,024 ([journal 40](40-counting-http.md)). | a2bcce1 |
| f24d10e | Forty clients of the native protocol took a replica to 468 MiB under a bound of 160 ([journal 42](42-a-window-for-each-connection.md)). | bbb1602 |
| f24d10e | A replica never caught up while each piece of history took over 200 ms to reach it. | bbb1602 |
| c323aeb | After a burst, an edge with slow round trips went on refusing half of an ordinary load ([journal 37](37-hunting-rare-failures.md)). | f0d7783 |
| ae101aa | On a starved machine, wiped replicas took over 10 s to answer, up to half of it to fetch a small snapshot. | shortened in c64d946 |
| 24fa691 | In the simulator, a hundred failed starts filled small logs for good ([journal 36](36-attacking-the-start.md)). | 8194dd8 |
| c225006 | After a wiped replica joined, two windows' replies were dated 54 ms before their requests; the suite allows 50 ([journal 45](45-a-good-clock-spoiled-by-slow-messages.md)). | 7f4d692 |
| 8385491 | With `--max-memory` of 512 MiB or less, a replica did not shed a retry storm that came straight to it ([journal 48](48-a-storm-at-the-replicas.md)). | 6bad6ab |
| 8385491 | Three bulk loaders with long keys were refused beside any other client. | 6bad6ab |
| 6bad6ab | On two cores that other work shared, replicas shed a retry storm but did not get out of it until the load ended ([checks by hand](#checks-by-hand)). | **not mended** |
| 6119797 | In the simulator, an empty replica 82 ms away did not catch up in 30 s under load ([journal 67](67-a-check-after-the-replacements.md)). | a9593a9 |
| 8e31263 | On busy cores, a checkpoint that was asked for had not come after 10 s ([journal 97](97-changed-tests-and-a-last-check.md)). | 2690e73 |
| d955f6e | On two full cores, an empty replica had not caught up after 10 s, for two reasons (the same entry). | 957152b, 0e38e3e |

[The journal](28-checking-from-outside.md) tells of these, and of the bugs that were planted to see the suite fail.

## Checks by hand

These also drove real processes from outside, once each, with short scripts that are **not in the repository**. They use kills and freezes, and no power cuts.

| promise | check | result |
|---|---|---|
| A command that is refused, or misses its deadline in the queue, charges nothing ([overload](../docs/concepts/overload.md)). | 48 pipelines with deadlines of 1 to 250 ms, at the replicas and an edge, through 56 freezes of one to three replicas and 27 kills. Then everything is killed, and every counter read. | Held. 1,243,961 commands ran and 2,861,818 were refused. 165,158 counters were exact, and the 1,718 with lost replies were in range. |
| Rot under a running replica is repaired ([runbook](../docs/operating/runbook.md#tallyhouserepaireddamage)). | In the same run, 292 bits are flipped in one replica's saved state, with a scrub every 3 s. | Held. It ran on, and afterwards started from its own disk with every counter right. |

The rest ran at **6bad6ab**, before checkpoints, admission and the connection loop were replaced. [Entry 62](62-storms-measured.md) of the journal has later storms.

| promise | check | result |
|---|---|---|
| Giving up a coordinator after 8 ms costs no right answer ([protocol](../docs/internals/protocol.md#changing-coordinator)), nor does an edge's moving commands at once and putting replicas on trial ([edges](../docs/concepts/edges.md#failover)). | 355 freezes of 5 to 300 ms in 90 s, 259 of them of the coordinator, which led to about 85 elections. Lone requests on 4,000 connections to an edge, with hot limiters. | Held. 1,366,869 commands, linearizable; none lost or refused. |
| Slow messages do not spoil a good clock. | Every message between replicas is delayed by 80 ms, while 18 replicas are killed, 9 of them wiped. A window's reply gives its date. | Held. Of 1,836 replies, none was dated 1 ms before its request, or after its reply. c225006 fails, by 84 ms. |
| Clusters of 3 and 7 keep the same promises. | 31 and 29 kills, of one, a minority, a majority or all, with hot limiters. | Held. 480,979 and 484,930 commands, linearizable; 2,149 and 4,142 of them lost. |
| `MULTI` is atomic, a deleted key stays deleted, and a backup holds all that was acknowledged before it began. | Transfers between two keys, through 40 kills of one to five replicas. | Held. 14,695 transfers, 14,071 deletions and 58 backups; 13 more backups failed, and said so. |
| Under `--strict-start` a cold start waits for four replicas, and no more. | Ten times, everything is killed, and three return, and then a fourth. | Held. |
| An overloaded edge answers `TRYAGAIN`, and stops when the cause has gone ([overload](../docs/concepts/overload.md)). | Three bursts of 700,000 a second into five replicas on one core. | Held. Counters exact, and nothing refused 5 s later. |
| On an edge, commands that follow a waiting write go with it, and mean what they would alone ([order](../docs/reference/commands.md#order)). | Pipelines of skewed `TH.ALL`s among reads and adds on cold keys. On shared keys, through 42 kills and freezes of a minority. On each connection's own keys, against an exact model, through 51 of up to all five and the edge. | Held. 1,520,016 commands, linearizable; 403,775 replies, all exact. |
| In a full store, none of those gets a neighbour's `OOM`. | The exact model, with new keys mixed in, through 49 kills and freezes. | Held. 59,264 exact replies beside 5,335 `OOM`s, all on new keys. |
| A replica sheds a retry storm, whatever its memory, and what it sheds did not run ([overload](../docs/concepts/overload.md)). | Five replicas on two cores, with no edge. 5 s at 900,000 a second amid 50,000 or 150,000; callers give up after 250 ms and retry twice. 14 bursts, with 160 MiB to 4 GiB of memory, two with a kill. | Held since 6bad6ab. Shedding began in every burst. Counters agreed, exactly where no reply was lost. |
| It gets out of that storm. | The same. The time is from the burst's end to the last refusal of a probe. | **Only with cores to spare, and slowly with little memory.** Amid 50,000: 6.2 to 8.1 s with 256 MiB, and 0.2 to 2.8 s with 4 GiB. Amid 150,000, with 160, 256, 512 and 1,024 MiB: 12.6, 9.8, 1.7 and 0.6 s. **Those four had first run while the fault suite shared their two cores, and none recovered** in the 15 s that the load went on: 20.6, 17.6, 14.9 and 13.7 s, at 9,000 to 29,000 answers a second. Afterwards a light load was never refused. |
| Three bulk loaders are not refused. | `redis-cli --pipe` into one of those replicas, with keys of 120 bytes and 1 GiB of memory, alone and beside one or eight other clients. | Held since 6bad6ab. Four or more may be: of what 16 sent, 87% was refused. Sums were exact. |
| No client takes a replica past `--max-memory` ([limits](../docs/reference/limits.md#every-limit)). | One full replica, and 1,000 connections at a time that leave headers, bodies or commands unfinished, or replies, scans or pages unread. | Held. At most 114.0 of 160 MiB, and an earlier client was served throughout. |
| Quiet connections, which an edge parks, keep their order, end at `--idle-timeout`, and are answered before it stops. | 500 of them, with split commands, pipelines and SIGTERM. | Held. |
| `--max-connections` counts all ports together, and leaves room for probes. | RESP and HTTP fill a replica. | Held. |
