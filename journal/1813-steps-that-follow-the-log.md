# 1813. Steps that follow the log

**Problem.** A sync of the log waits behind whatever a checkpoint has just written. [194](bugs/194-p99-passed-twice-its-baseline.md) found that small pieces mend that on a narrow disk, and make it worse on one that limits requests. No one size suits both.

The figures are p99 in ms, from `sim.TestP99StaysWithinTwiceTheUsualDuringACheckpoint`, on disks of 125 MiB a second. Without a checkpoint it is 0.93.

| a step that is on schedule has | p99 |
|---|---|
| 256 KiB, as before | 2.26 |
| half as much after each that doubled a sync of the log, and a sixteenth more after each that did no harm | 1.65 |
| **that, beginning with 32 KiB after a pause** | 1.11 |

A short checkpoint is mostly over before the second has learned, which is why the third begins gently. We also considered fitting the disk's latency and bandwidth from the state's own writes. The log's syncs are what clients wait for, so we measure those instead.
A disk that is slow whatever it is given slows the syncs that meet no write just as much, and so keeps the large steps. Work that is behind its schedule takes large steps as before, so the bounds are kept.

**The cost.** On a disk of 2,000 MiB a second, p99 in a checkpoint was 0.79 and is 0.89, against the usual 0.77.

**What is left.** At 25 MiB a second, p99 still goes from 1.6 to 4.0, and the known issue's test now uses that disk. A full store must merge as fast as it is written to. **No real slow disk was timed,** and the 40-fold rise on a shared disk was not run again.
