# 3309. A killed edge forgot its reports of usage

**Found by** an independent check of the admitted cases. [The proof](../2040-the-assumptions-that-had-no-proof.md#an-edge-that-is-killed-with-reports-of-usage) covered a lost machine, and not a killed process.

**How it showed.** An edge took 20 reports in an outage, was killed, and started again. None was charged or counted.

**The cause.** The backlog was only in the process.

**The mend.** Every change of a sum is appended to a file in `/dev/shm`, named by the boot and the `--grpc` address. A sum is marked there before it is sent. The next process charges the others, and counts the marked ones as `unknown`.
A mapped counter has the reports that are still in their calls, so those are counted too. Each sum names its cluster, and is not charged to another.

A sum is sent only once a read of its key has been answered. Otherwise it would be marked for much of an outage, while it waited in the edge's own queue.

| option | why not |
|---|---|
| A file on disk | An edge has no folder, and a disk that comes back with an old file would charge twice. A reboot therefore still loses what waits. |
| Store the session's numbers, and resolve what was in doubt | Every report would need a write, also while the cluster is well. |
| Take `--marker-dir` | Edges share their settings with replicas, and lack that mount. |

**The tests** are `TestTheReportsOfAKilledEdgeAreChargedOnceOrCounted` and those of package `leftover`.

**The cost** is one atomic add for each call with reports, a small write for each report that is kept, and a read before each sum. None is measured. An edge that is killed and never replaced leaves two files until the reboot.

**An independent check of the mend** found that reports which came before the edge knew its cluster were charged to any other. Such a sum now names the edge's `--replicas` and `--cluster`, and a process with others counts it as `refused`, even if they lead to the same cluster. The test is `TestReportsForAnUnknownClusterGoOnlyByTheSameRoute`.
Two more of its finds are open. The files have no age, so a much later process charges what was charged by hand. And an edge that starts while the last is stopping never looks at its files again.
