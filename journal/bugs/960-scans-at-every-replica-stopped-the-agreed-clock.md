# 960. Scans at every replica stopped the agreed clock

**How it showed.** Five clients repeated `FLUSHDB` of an empty database, one at each replica, with 15 ms between replicas. Keys that had ended freed no room, and a full store still gave `OOM` 45 seconds later.
Found by a tester, on real processes.

**The cause.** A fresh scan waits for a barrier of its replica's own. A barrier's stamp [counts only in the era in which it was proposed](473-what-was-stranded-came-from-the-future.md).
These overlapped so that each was late, and they were so frequent that the coordinator saw no need for one.

**The mend.** A replica proposes such a barrier only when it holds none that is late already (`replica/fence.go`). The late ones therefore drain, and the first of the next is on time. That takes no timer, so it holds at any distance.

**The test.** `replica.TestFencesAtEveryReplicaDoNotStopTheAgreedClock`, which also requires that no replica starves. The planted bug is in `clocks.patch`.

**The cost.** A scan, a backup or a checkpoint on request may wait for one more barrier when others overlap. No format changed.
