# 82. Soak runs, and the bounds

Does anything grow with time, and do the bounds hold when the store is full? [test/soak](../test/soak) starts real replicas and an edge, runs [`bench`](../docs/reference/bench.md) through the edge, and measures every process from outside: its folder ten times a second, and once a second its resident memory and open files from `/proc`, and its goroutines and keys from `/metrics`. Peak memory is the kernel's own high-water mark.

A run fails on a wrong answer or counter, a digest mismatch, a process that ends by itself, a replica that is not back within two minutes, or a bound that is passed. One of 500 s or more also fails if a process's median disk, memory, open files, goroutines or keys in the last quarter is more than 10% above that in the second.

**Every run here shared a 32-core machine with other heavy work**, at the load averages given. The waits say more about that than about Tallyhouse; [entry 80](80-runs-on-one-machine.md) has the real ones. Each was run once, unless it says otherwise.

## An hour of faults

```sh
make soak        # the logs, samples and plot.svg go to out/soak
```

Five replicas with `--max-disk 32MiB --max-memory 192MiB --checkpoint-every 1MiB` take 10,000 commands a second of [soak.json](../workloads/soak.json). Half go to keys that lapse within seconds, and half to 50,000 audited counters, with holds and `TH.ONCE` ids. Every 30 s comes the next of five faults: a follower is killed for 10 s, frozen for 5 s, or wiped; the coordinator is killed, or frozen for 3 s. The edge and replica 4 are never restarted, so that their leaks would show.

The latest hour, with checkpoints of changes, was level and had no failed command ([entry 59](59-what-checkpoints-of-changes-cost.md#an-hours-soak)). The figures below are older.

At commit 7f4d692, on five cores of its own while the machine's load average was up to 140: **36 million commands, 2,013 checkpoints and 120 faults**, 24 of each kind. No command failed or got a wrong answer, every counter was exact, and no digests differed.

| median in the second quarter → in the last (peak) | replica 4 | the edge | peak of any replica | bound |
|---|---|---|--:|--:|
| disk, MiB | 8 → 8 (8) | | 9 | 32 |
| resident memory, MiB | 109 → 110 (111) | 52 → 52 (58) | 113 | 192 |
| open files | 53 → 53 (54) | 52 → 52 (59) | 56 | |
| goroutines | 58 → 58 (60) | 25 → 25 (65) | 75 | |
| keys | 62,380 → 62,391 (66,702) | | 66,861 | |

![An hour of faults: everything is level](plots/soak-hour.svg)

The p99 of the median second was 9.2, 9.5, 9.7 and 8.7 ms in the four quarters. Over the hour it was 10.5 ms: 1.79 times the baseline's during checkpoints, and 1.59 times during catch-up. The longest wait was 71 ms. No fault was followed by more than 53 misses in the next second, and no return by more than 109.

**Misses and limits:**

- 0.05% of commands took over 20 ms, and **2.4% in the worst 10 s**. Those were in the last minute, while the machine was also building and testing a fresh clone, which is the likely cause.
- A replica took the coordinator's role 92 times. The start and the faults account for 49, so **43 elections were needless**.
- Replica 4's memory rose by about 1 MiB in the last half hour. An hour cannot tell that from a very slow leak.

**A later hour, at 8385491,** was level too ([plot](plots/soak-hour-later.svg)): 36 million commands, 2,023 checkpoints, none failed and every counter exact. From the second quarter to the last, replica 4 went from 106 to 107 MiB and the edge from 50 to 51. Disk, open files and goroutines did not move. Its folders were in memory, and all its processes shared four cores. p99 was 14.1 ms, the worst 10 s missed 10.6%, and a replica took the coordinator's role 128 times.

**There the 2x promise was broken:** p99 was 4.3 times the baseline's during checkpoints, and 2.8 times during catch-up. Five replicas that capture at once probably run out of cores. In two pairs of 45 s on four cores each, without faults, the ratio for checkpoints was 2.5 and 2.7 at cc99d24, and 3.6 and 3.0 at 6bad6ab. So the older code breaks it there too, and the newer is somewhat worse.

An earlier hour, at c18074e and without cores of its own, was level too. Its p99 was 19.5 ms, its longest wait 341 ms, and it missed 21.6% in its worst 10 s.

## Short-lived keys for ever

```sh
go run ./test/soak -out out/churn -replicas 3 -disk 64 -memory 256 -serve '--threads 2' -fault-every 0 \
  -- --workload short-lived --rate 30000 --connections 32 --seconds 540
```

At commit c18074e, load average 44 to 97. Of 16.2 million commands, 95% went to sets of keys that are replaced every 2 s, and none failed. Within seconds the store levelled off at about 173,000 keys (at most 186,000). Through 120 checkpoints the disk stayed at 23 of 64 MiB, and memory peaked at 117 of 256 MiB. The edge's memory was still creeping up, from 55 to 60 MiB; the hour above is the better evidence on that.

![Short-lived keys level off](plots/soak-short-lived.svg)

## Filling the bound

```sh
go run ./test/soak -out out/fill -replicas 3 -disk 1024 -memory 512 -serve '--checkpoint-every 8MiB' -fault-every 0 \
  -- --workload test/soak/fill/keys.json        # or long-keys, holds, ids; and -disk 128
```

For 60 s, 80,000 commands a second make something new that outlives the run, and 20,000 use 10,000 old counters. At commit 4d1538e, load average 36 to 97, with 10 to 20 checkpoints a run; peaks are of the worst replica.

| filled with | limited by | commands taken | got `OOM` | old keys: failed | peak disk, MiB | peak memory, MiB |
|---|---|--:|--:|--:|--:|--:|
| keys of 24 bytes | memory | 2,441,545 | 2,355,870 | 0 | 114 of 1,024 | 279 of 512 |
| keys of 256 bytes | memory | 659,131 | 4,145,649 | 0 | 161 of 1,024 | 331 of 512 |
| holds | memory | 920,385 | 3,880,596 | 0 | 93 of 1,024 | 259 of 512 |
| `TH.ONCE` ids | memory | 1,763,088 | 3,076,099 | 0 | 151 of 1,024 | 217 of 512 |
| keys of 24 bytes | disk | 730,881 | 4,069,170 | 0 | 50 of 128 | 160 of 512 |
| keys of 256 bytes | disk | 148,354 | 4,654,682 | 0 | 36 of 128 | 177 of 512 |
| holds | disk | 681,240 | 4,116,931 | 0 | 68 of 128 | 240 of 512 |
| `TH.ONCE` ids | disk | 1,044,159 | 3,776,508 | 0 | 95 of 128 | 168 of 512 |

Every counter was exact. The peaks are well under the bounds because room is reserved for the worst case, and these names compress well. `TestAFullBoundRefusesOnlyWhatIsNew` fills a replica with names that do not, and the flood of keys in [test/faults](../docs/internals/promises.md) adds a catch-up.

![Long keys fill the memory bound](plots/soak-full.svg)

**The first round of these runs was worse, and found a bug.** At c18074e and load averages of 67 to 106, commands on old keys got `TRYAGAIN` in three runs of eight: 0.8% with long keys, and 7% and 10% with holds. Some of that was plain overload. But in one run the shedding never stopped, because the edge left `OOM` answers out of the rate from which it sets its in-flight limit. That is mended ([journal entry 34](34-soaking.md)). The bounds held in that round too, with at most 379 MiB of memory.

## 100 million keys

```sh
go run ./test/soak -out out/big -replicas 3 -disk 20480 -memory 18432 -serve '--checkpoint-every 256MiB' -fault-every 0 \
  -- --workload norrland --key-scale 5 --rate 100000 --connections 32 --seconds 180        # and --key-scale 1
```

At commit 4d1538e. The keys have 24 bytes, so the target for memory is 72 bytes a key. [A later run](80-runs-on-one-machine.md#100-million-keys) had no longer gaps at 100 million keys.

| | 20 million | 100 million |
|---|--:|--:|
| resident memory under load, median | 1,514 MiB | 6,292 MiB |
| the same, in bytes a key | 79.4 | **66.0** |
| high-water mark, loading included | 1,542 MiB | 6,575 MiB (69.0 a key) |
| peak disk | 1,403 MiB | 5,265 MiB |
| one checkpoint takes | 19 s | 91 s |
| share of the run with a checkpoint under way | 35% | 100% |
| longest gap in answers (in a checkpoint both times) | 26 ms | **44 ms** |
| longest wait | 65 ms | 65 ms |
| p99 during checkpoints | 19.5 ms | 21.0 ms |
| failed commands, wrong counters | 0 | 0 |
| load average | 38 to 53 | 32 to 48 |

Each further key costs 63 bytes. The rest, about 320 MiB with bounds this large, does not depend on the keys, and puts the smaller run **over** 72 bytes a key.

**A miss as measured:** pauses should be no longer than at 20 million, and the longest gap was 44 ms against 26. Both are under the 50 ms that a checkpoint is allowed. With more runnable threads than cores, one run each cannot say whether the size or the machine made the difference.
