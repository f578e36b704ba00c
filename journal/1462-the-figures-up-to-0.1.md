# 1462. The figures up to version 0.1

The benchmarks page had figures of six builds side by side, and a reader could not tell which were current. It now has only those of one build. The others are kept here, as the page had them at 81f52bb8. Its peaks were of pipelines sent straight to the replicas.

## What the latest mends cost

**Every figure after the next section is older than these mends.** They include a second sync for each write to the log, keyed
hashes, a marker that is written after each sync, checks on what is in memory, and new rules for admission. The builds before and after them took turns,
three times, on one 32-core machine, with `norrland` on 20 million keys.

| | before | after |
|---|---|---|
| p50 at 300,000 commands a second on 64 connections, ms | 4.5 to 4.9 | 8.2 to 8.7 |
| p99, ms | 8.5 to 9.7 | 17.9 to 19.5 |
| miss share | 0 to 0.001% | **0.5 to 1.2%** |
| cores | 8.4 to 8.8 | 9.6 to 9.7 |
| the peak, millions a second | 1.85 to 1.99 | 1.39 to 1.45 |
| p99 during a checkpoint, against the same run's baseline | 1.12 to 1.14x | 1.08 to 1.14x |
| p99 during two catch-ups and a failover, likewise | 1.41 to 1.44x | 1.19 to 1.25x |
| keys of 32 bytes that fit the default bounds, millions | 30.3 | 29.6 |

So p99 has doubled, and misses its target of 10 ms in every run. It stays within twice its baseline in checkpoints and catch-ups.

On 40,000 connections, just after the peak, p99 was 76 to 117 ms, and the miss share **71 to 85%**. With their generators, that one machine is near its limit.
In [an earlier comparison](bugs/880-a-sudden-load-was-taken-for-an-overload.md#the-runs) the old build's p99 there was 57 and 70 ms on a calm host.
[The journal](1250-the-last-timing-and-checks.md) has every run, and the commands.

## p99 during cleanup

These lack the later of those mends. Five replicas had four cores each and shared one disk, with a full store, at 300,000 commands a second. The baseline is
a build that saves nothing, whose p99 was 9.5 ms.

| | p99, ms | against the baseline | |
|---|---|---|---|
| merges, three runs | 11.8 to 13.3 | 1.2 to 1.4x | met |
| merges, three runs with an older rule for [credit](../docs/concepts/overload.md) | 12.0, 13.6 and **401** | 1.3, 1.4 and **42x** | **a promise missed** once |
| a backup, one run with that rule | 15.4 | 1.6x | met |
| merges and a backup, with the folders in memory | 9.0 and 8.1 | under 1x | met |

One run of `make p99` gave 1.08x during checkpoints, and 1.19x during catch-ups with a failover, over a baseline of 19 ms.

In the miss the disk became several times slower, and the older rule multiplied that by about six. A disk that slows so much still breaks
the promise. With two cores each, at 470,000 a second and with the older rule, p99 was 22 and **102** ms during merges, and **49** and **131** during a backup.
[The journal](bugs/194-p99-passed-twice-its-baseline.md) has the trace, and every run.

## On one machine

Five replicas, four edges and the load generator share one virtual machine and one disk, over loopback.
Every command is synced to disk, and every answer is checked.

The host was calm in all three runs. In the third, the test with a wiped replica had four short stalls that we did not trace,
three of them before the wipe. They raised its baseline, which is why two ratios below begin under 1.
[The journal](100-one-machine-old-and-new.md) has earlier runs, one of them on a busy host, where 19% of `norrland` missed.

These are 3 runs of commit 8e7758b, on 32 cores (AMD EPYC). A range gives the best run and the worst.

No answer was wrong.

### Waits at 300,000 commands a second

| workload | keys, millions | p50, ms | p99, ms | longest, ms | miss share | failed, in all runs | cores |
|---|---|---|---|---|---|---|---|
| *the skeleton* |  | 2.5 to 2.69 | 3.26 to 4.22 |  | 0% |  | 6.2 to 6.4 |
| `norrland` | 20 | 4.5 to 5.4 | 8.45 to 11.3 | 19 to 23 | 0 to 0.005% | 0 | 8.5 to 9.4 |
| `flat` | 20 | 4.2 to 4.7 | 6.78 to 8.45 | 14 to 19 | 0% | 0 | 8.2 to 8.9 |
| `long-keys` | 2 | 6 to 6.5 | 12.5 to 13.8 | 25 to 26 | 0.013 to 0.022% | 0 | 10.5 to 10.8 |
| `holds` | 21 | 4.7 to 5.4 | 9.22 to 11.8 | 37 to 52 | 0.0021 to 0.017% | 0 | 9.2 to 10.1 |
| `combined` | 18 | 6.1 to 6.7 | 14.1 to 15.9 | 34 to 51 | 0.072 to 0.17% | 0 | 11.1 to 11.4 |
| `norrland`, with a replica wiped | 2 | 5.1 to 5.4 | 10.5 to 19.5 | 20 to 104 | 0.00013 to 1.5% | 0 |  |
| `norrland`, with followers and coordinators frozen | 2 | 5.4 to 5.8 | 11.8 to 13.1 | 26 to 29 | 0.016 to 0.042% | 0 |  |

### The peak

| workload | keys, millions | answers a second, thousands | failed, in all runs |
|---|---|---|---|
| `norrland` | 20 | 1795 to 1979 | 0 |
| `combined` | 18 | 827 to 887 | 0 |

### Targets, met and missed

|  | at most | measured |  |
|---|---|---|---|
| p99 during a checkpoint, against the baseline (a promise) | 2x | 0.568 to 1.11x | met |
| p99 during a catch-up, against the baseline (a promise) | 2x | 0.451 to 1.23x | met |
| p99 of `norrland` | 10 ms | 8.45 to 11.3 ms | **missed** in 1 of 3 runs |
| p99 of `norrland`, against the skeleton's | 1.5x | 2.49 to 2.75x | **missed** in 3 of 3 runs |
| cores for `norrland`, against the skeleton's | 1.5x | 1.33 to 1.52x | **missed** in 1 of 3 runs |
| miss share of `metered` | 0.1% |  | not measured at this commit |
| miss share of `norrland` | 0.1% | 0 to 0.005% | met |
| miss share of `flat` | 0.1% | 0% | met |
| miss share of `long-keys` | 0.1% | 0.013 to 0.022% | met |
| miss share of `holds` | 0.1% | 0.0021 to 0.017% | met |
| miss share of `combined` | 0.1% | 0.072 to 0.17% | **missed** in 2 of 3 runs |
| miss share of `norrland`, with a replica wiped | 0.1% | 0.00013 to 1.5% | **missed** in 1 of 3 runs |
| miss share of `norrland`, with followers and coordinators frozen | 0.1% | 0.016 to 0.042% | met |

## On separate machines

Five 8-core virtual machines ran the replicas, at 300,000 commands a second. Thirty smaller ones each ran an edge and its
part of the 40,000 connections. Their hosts are shared and their network is slow: an idle round trip takes 1 to 2 ms.
So the skeleton misses the target there too. The ranges are of three runs.

| workload | p99, ms | miss share | the skeleton's | |
|---|---|---|---|---|
| `combined` | 32 to 45 | 11 to 15% | 3.2 to 15% | **missed** |
| `holds` | 23 to 36 | 2.2 to 11% | 6.6 to 8.0% | **missed** |
| `long-keys` | 24 to 39 | 2.3 to 13% | 1.7 to 2.2% | **missed** |

With an earlier build, and the connections on machines of their own, `norrland` missed 0.4 to 1.7%, and the peak on
`combined` was 650,000 to 770,000 commands a second.

The long run is `norrland` for 1,000 seconds, on 20 million keys. One replica is down for 15 minutes, and the coordinator
is killed while that one catches up. These are the last three runs, each of its own build and on other hosts.

| | the latest | the one before | the one before that | |
|---|---|---|---|---|
| commands that failed | **0.08%** of 300 million | none of 290 million | none of 300 million | **missed** in the latest |
| counters | exact | not audited, since a generator's machine was lost | exact | met |
| peak disk and memory of a replica, under bounds of 4 GiB | 2.3 and 2.1 GiB | 2.3 and 2.1 GiB | 2.3 and 2.2 GiB | met |
| the baseline's p99 | 28 ms | 14 ms | 27 ms | |
| p99 during checkpoints, against the baseline | 1.16x | 1.39x | 1.12x | met |
| p99 during the catch-up and the failover, against the baseline | 1.49x | **2.29x** | 2.0x | **a promise missed** once |
| p99 | 34 ms | 20 ms | 30 ms | **missed** |
| miss share | 37% | 14% | 43% | **missed** |

The latest run's failures were `TRYAGAIN` from seven edges on slow machines. Those edges also raised its baseline, and so flatter
its ratios. It had a rule for reading connections that made slow edges slower still, which has since been removed; it has not been run again.

Three shorter runs gave 1.0 to 1.4x during the catch-up and the failover. **One with an earlier build gave 12x.** Its likely cause [has been mended](bugs/530-the-credit-multiplied-a-slow-spell.md), but that run was not traced, and has not been repeated.

The journal has [the latest run](133-the-mission-and-the-disk.md), [the one before](121-separate-machines-again.md) and [the earlier ones](101-separate-machines-with-the-executor.md), with their commits.
[scripts/machines](../scripts/machines) makes such runs on your own machines.

## Other misses

Two targets were given up, because they ask for more than four cores can do:

- **300,000 commands a second with all nine processes on four cores.** Most requests then miss. The skeleton alone takes 3.5 of those cores.
- **p99 within 2x during checkpoints, with all five replicas sharing four cores.** It was [2.0 to 2.7x](59-what-checkpoints-of-changes-cost.md#four-cores).

These were measured once or a few times, at earlier commits:

- **A backup of a full store breaks the promise with two cores for each replica,** when it and all five replicas share one disk. That machine kept up 673,000 commands a second through whole merges. At 70% of that, in the one calm run, p99 was [1.7 times the baseline during checkpoints, and 40 times during a backup](124-merges-on-two-cores.md#measured). Most of that was a stall of two seconds, [probably of the shared disk](133-the-mission-and-the-disk.md#a-full-store-on-two-cores), but the backup's median second was at twice the baseline too. **On a busy host checkpoints broke the promise as well:** the ratios were 2.9 and 3.9. In a third run the host raised the baseline itself to 156 ms, and p99 was 53 and 147. No command failed. `scripts/cleanup` measures this.
- On a busy host, p99 during checkpoints reached [5.1 times the baseline](80-runs-on-one-machine.md#waits-on-two-kinds-of-machine).
- In a retry storm at three times the capacity, 80% of the capacity should be answered in time. Through edges on a busy machine, callers that give up after 20 ms got [about 50 to 105% on 500 connections, and 30 to 60% on 4,000](126-late-connections-stand-aside.md#old-and-new-in-turn), where refusing alone fills the edge's thread. Those figures are from before the rules last changed; [how soon storms end now](bugs/174-a-line-of-sockets-stayed-late.md) was measured apart. [On separate machines](101-separate-machines-with-the-executor.md#storms) next to no answers came in time and recovery took 3 s or more, and that has not been measured since the rules changed.

## Beside Redis and etcd

`make compare` runs one workload on each. At commit 16b2db5 the peaks were 2,196,000 commands a second for five replicas of
Tallyhouse; 145,000 for five Redis nodes that sync every write and wait for two copies, and 216,000 for one; and 24,900 plain
puts for five of etcd. That compares rates alone: Redis in its usual setting, without syncs, answers far sooner than we do.
[The journal](80-runs-on-one-machine.md#beside-redis-and-etcd) has the ranges and the settings.

## Scripts

`go run ./test/scripts` sends a token bucket's Lua script through edges. On one 32-core machine, in three runs:

- Over a million uneven keys it ran **117,000 to 138,000** times a second, which is 2.3 times as often as on five Redis nodes that sync. **Missed:** we wanted 3 times, and other runs gave as little as 1.7.
- On one key it ran 27,000 times a second with 400 callers, and 11,000 with 64.
- Beside 29,000 scripts a second, `norrland`'s p99 was 1.06 to 1.31 times its usual value.

[The journal](93-scripts-measured.md) has every run.
