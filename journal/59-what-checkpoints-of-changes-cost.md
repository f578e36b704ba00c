# What checkpoints of changes cost

**Problem.** Entries 57 and 58 had never been timed. The aims were set beforehand, against the same load with cleanup off (`-tags nocleanup`) and against the old design, e883ede.

| aim | found | |
|---|---|---|
| p99 at 300,000/s at most 1.2x | 1.03 to 1.43x, by workload | **missed** on four of five |
| during a catch-up, 1.5x | 1.11, 1.19, 1.64x | met at the median |
| at 1,000,000/s, 2x | 1.13 to 1.31x | met |
| five replicas on four cores, 2x | 2.0 to 2.7x during a merge; 4 to 9x at first | **missed** |
| 3% of the loop | 5 to 6%; 7.3% at first | **missed** |
| cost at 100 million keys within 1.5x of 20 million | CPU 1.22x, bytes 0.90x | met |
| 22 million random 64-byte keys in the default bounds | 4,092 MiB of disk, 3,169 of memory | met |
| restart in half the time | 2.6 s against 11.7 | met |
| a wiped replica votes in half the time | 4.9 s against 19.1 | met |
| it finishes on a link of 1.5 times a follower's traffic | after 104 s | met |

## How

[experiments/cleanup](../experiments/cleanup) runs five replicas on one disk, four edges and the generator, with 64 pipelined connections. Unless a figure is marked *busy*, the machine was a 32-core AMD virtual one that ran nothing else. Builds took turns. Runs were short, 5 to 29 s, so most lie wholly **inside a merge**, which is the worse half of the time, and none spans a whole one. *First* is 384bb05. *Second* adds the first three changes below, and neither has the later request path.

```sh
make build; go build -pgo=cmd/tallyhouse/cpu.pgo -tags nocleanup -o bin/off ./cmd/tallyhouse
go build -o bin/cleanup ./experiments/cleanup
bin/cleanup -other-cores 4-31 load=holds steady=holds,300000,29 merge steady=norrland,300000,8 \
  steady=flat,300000,6 steady=norrland,1000000,8 pin=0-3 peak=norrland,8 steady=norrland,70%,10
bin/cleanup load=long-keys steady=long-keys,300000,6 load=short-lived steady=short-lived,300000,7
bin/cleanup load=norrland merge steady=norrland,300000,12 wipe=norrland,300000 restart
```

The baseline takes `-bin bin/off`, no `merge`, and the same rate as a number in place of `70%`. The old design takes `-bin OLD -generator bin/tallyhouse`.

## Waits

p99 in ms, in the order run. † marks runs in which the host withheld a tenth of the processors' time or so.

| | with cleanup | without | ratio |
|---|---|---|---|
| **first:** norrland | 12.8, 13.6, 56.3 | 10.8, 10.8, 9.5 | 1.19, 1.26, **5.9** |
| during a catch-up | 12.8, 12.0, 15.6 | the same | 1.19, 1.11, 1.64 |
| 1,000,000/s | 59, 176, 61 | 47, 135, 38 | 1.3, 1.3, 1.6 |
| four cores | 82, 242, 102 | 18, 26, 26 | **4.6, 9.4, 4.0** |
| **second:** norrland | 14.1, 13.6, 12.8 | 12.0, 176†, 10.0 | 1.18, –, 1.28 |
| flat | 11.3, 11.8, 10.8 | 10.2, 47†, 10.5 | 1.11, –, 1.03 |
| holds, no merge | 18.9, 21.5, 23.0 | 16.9, 30†, 16.4 | 1.12, –, 1.40 |
| long-keys, hardly any merge | 23.0, 22.5, 39.9† | 16.1, 16.4, 18.9† | 1.43, 1.37, 2.1† |
| short-lived | 15.9, 17.9, 16.1† | 13.3, 12.8, 36† | 1.20, 1.40, – |
| 1,000,000/s | 64, 72, 56 | 55, 64†, 43 | 1.15, 1.13, 1.31 |
| four cores, 275,000 to 326,000/s | 80, 72, 78 | 35, 107†, 34 | **2.3**, –, **2.3** |
| **e883ede:** norrland | 14.1, 11.8, 11.5 | | |
| during a catch-up | 17.4, 12.8, 13.8 | | |

- **With cores to spare, p99 is no better than the old design's.** The gains are elsewhere.
- The 56.3 came with a quarter more written to the disk than in the other runs, so we suspect the disk. It was not traced.
- At 1,000,000/s the *first* refused 15 and 10% of commands in two runs, which came straight after a restart. The *second*, without a restart, refused none.
- In two `long-keys` runs a replica reported for 2 s that it was catching up. That was not traced either.

## Four cores

Without cleanup the replicas take 3.3 of the four cores at that rate, so the 0.15 that each needs during a merge is all that is left. The peak is taken over seconds, in which cleanup can fall behind, so 70% of it is more than 70% of what can be kept up. The *first*'s runs were worse for that, since their peak lasted only 4 s.

1. **Replies are listed at the cut.** Every command through an edge has a reply that is kept for retries. They were half of all changes, and nearly all were acknowledged by the cut and dropped. Now only the rest are listed. With over 1,024 active sessions, or 2 MiB unacknowledged, they are listed as they come, so that the cut stays short. Alone this gained little: 2.5 s of the worker in 15.
2. **Changes lie in 64 bands of chunks.** The worker had spent over a third of its time on a prefetch, presumably waiting for page tables. Then deltas took 1.2 s in 15 (one busy profile each).
3. **Steps that are on schedule run at nice 10.** Those that are late do not, so neighbours cannot starve cleanup.
4. **The least pace fell from 32 to 16 MiB/s**, which is about what the standard load asks for. This came after the last quiet run, so **its gain is not measured**.

**With all four, and the request path of entry 64** (6119797), it is still missed. Both builds ran the peak first, and then the same rate: 67.6, 64.5 and 56.3 ms against 33.8, 27.6 and 20.5, which is **2.0, 2.3 and 2.7x**. The host disturbed the first pair. Three earlier pairs gave 1.9, 2.3 and 2.2x, but their baseline ran at 280,000 a second against 297,000 by mistake. The peak there is 420,000 with cleanup and 540,000 to 590,000 without.

One run each at 337,000/s, deltas only ([the patch](../experiments/worker-priority)). They vary by more than most of them differ, so nice 10 was chosen on thin evidence.

| no cleanup | first | changes 1 and 2 | and `SCHED_IDLE` | and shorter steps | and nice 10 |
|---|---|---|---|---|---|
| 46 | 84 | 573, 88 | 188 | 64 | 45 |

Not tried: rarer merges where the disk has room, and not compressing bases, which is a third of a merge.

## Cost

norrland at 300,000/s, for one replica.

| | no cleanup | e883ede | new, during a merge |
|---|---|---|---|
| cores | 1.72 to 1.79 | 1.84 to 1.92 | 1.93 to 1.96; *first* 2.00 to 2.07 |
| written to the disk, MB/s, with the log | 20 | 41 to 42 | 27 to 28 |
| peak resident, MiB | 1,430 to 1,510 | 1,710 to 1,730 | 1,820 with deltas only; 2,080 to 2,100 through a merge, a catch-up and 1,000,000/s |
| peak disk, MiB | 512 | 1,380 to 1,420 | 1,390 to 1,520; 2,260 after three merges |

So it writes a third less, and takes about as much CPU and up to a fifth more memory. The rival, whole captures from a frozen view, was not built. Its writes would grow with the keys.

**By the number of keys** (*busy*; one replica, one cycle from merge to merge, changes 1 and 2). CPU is the worker's and the loop's, by profile, with digests and the scrub, whose period is six hours.

```sh
bin/cleanup -replicas 1 -logs p20 load=norrland merge merge cycle=norrland,500000 idle=60
bin/cleanup -replicas 1 -logs p100 -key-scale 5 -serve '--max-disk 20GiB --max-memory 20GiB' load=norrland merge cycle=norrland,500000
go tool pprof -top -cum bin/tallyhouse p20/*.pprof
```

| keys | commands | deltas, merge, loop: CPU seconds | ns a command | bytes a command | share of the loop |
|---|---|---|---|---|---|
| 20 million | 37.9 million | 12.6, 10.9, 4.4 | 735 | 17.9 | 5.9% |
| 100 million | 188.9 million | 67.9, 80.5, 21.3 | 898 | 16.1 | 5.1% |

Both were overloaded, and took 300,000 and 375,000 of the 500,000 a second. An idle minute wrote no byte of state. Three quarters of the loop's share is encoding and appending changed keys, some 90 ns a command, where the model had said 7. Cuts took 0.16 s in all with 20 million keys and 0.22 s with 100, in five times the commands.

## Restarts

20 million keys: 2.6, 2.6 and 2.4 s, against 13.5, 11.7 and 11.5. With 21 million, 2.6, 3.1 and 2.5 against 17.8, 15.0 and 20.1.

With holds open (*busy*; `-key-scale 0.1 load=holds crash=holds,300000,28`, which offers 1.1 million): 4.9, 3.2 and 4.2 s against 16.9, 17.7 and 11.2. The machine was overloaded, so the runs opened different numbers of them, and the new design's last two about half as many as its first. Loading is not the peak of memory: 405 to 435 MiB after it, against 776 to 935 while serving.

## A full store, and thin links

```sh
bin/cleanup -link load=random-keys steady=random-keys,300000,10 wipe=random-keys,300000 \
  backup=random-keys,300000 thin=random-keys,300000,1.5
```

One run. The store was 98% full, and no command failed. A *busy* run, overloaded for six minutes, kept the same bounds and gave no `OOM`.

| | | p99 |
|---|---|---|
| during a merge | 84 MB/s of state written, and 2.4 cores | 19.5 |
| wiped, quick link | voted after 10.7 s; fetched 1,338 MB, 1.04 times the base | 11.8 |
| backup | 1,290 MB in 31 s | **250** |
| wiped, link of 33 MB/s | voted after 104 s; fetched 1,788 MB, and 3,231 with the history | 20.0 |

A store that full has little room for deltas, so it merges nearly all the time, and writes twelve times what norrland does. The backup was written to the replicas' own disk, which may be why its p99 is so bad; `-backups` is there to find out.

norrland on a link of 1.5 times (*busy*) voted after 140 s.

With a donor killed and the receiver restarted on the way (*busy*, latest code; `-link -key-scale 0.1 -serve '--max-disk 600MiB' load=random-keys rough=random-keys,30000,1.5`), it had 716 chunks before its restart and 716 after, and was ready after 167 s with 599 MiB of disk. **For the last 35 s it hovered** a few seconds behind. Once it is near, peers send live traffic again, which probably leaves too little of the link for the history that it still lacks. That is not mended.

The idle cluster of entry 58, with 101 MB at 5 MB/s and now a checkpoint every 10 s, took 29 s and 139 MB in one transfer. It had taken 330 s and 1,640 MB, or never ended.

## An hour's soak

`make soak` at e912797, once, on a machine whose load average was 20 to 150 on 32 cores. That is before the bands of changes, the keyed hash and the low priority. There were 36 million commands and 1,966 checkpoints. None failed or was wrong, all counters were exact, and no digests differed. From the second quarter to the last, the replica that is never restarted went from 9 to 10 MiB of disk and from 112 to 116 MiB of memory, and the edge from 55 to 59 MiB. Open files, goroutines and keys did not move. That passes, but an hour cannot tell those 4 MiB from a slow leak. The waits were the machine's: p99 was 63 ms, and 12% missed.
