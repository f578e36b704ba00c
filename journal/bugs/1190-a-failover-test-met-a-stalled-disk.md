# 1190. A failover test met a stalled disk

**How it showed.** Found by a developer, in one run of `edge.TestNoRequestFailsAndCountersStayExactAsReplicasFail` on a crowded virtual machine. All 18 workers got `UNKNOWN` after five seconds, just after a replica had restarted and joined. From then on no process logged anything. We suspected the latest changes to the Join, to barriers and to the queue.

**The cause** was the machine. Its disk held the replicas' folders, and their logs of text too.

- The last line of any replica is from 09:28:39.046. Of all the files that other work had left on that disk, 2,110 were last written in the seconds 38 and 39, and none between 09:28:39.2 and 09:30:16.6.
- A monitor that wrote a line each second took four for its next, and 93 for the one after. The processors' counters moved by about six seconds in all. So the disk took no file's writes for about six seconds of running time, and the whole machine was frozen for the rest.

**The comparison.** We made each fault happen at that step of the test. All gave `UNKNOWN` to all 18 workers, so only the logs tell them apart.

| fault | what the logs then said |
|---|---|
| all replicas paused for 7 s | the edge lost all five, and replicas reported `no_progress` |
| every process paused for 7 s | the same, and `no_coordinator` |
| the file system frozen for 5.3 or 7 s, and thawed before the processes were killed | `disk_stalled`, and the loss of the frozen follower |
| the file system frozen for 13 s, so that they were killed first | **nothing, as in the failure** |

A replica does report a stalled disk, after two seconds. But the line waits for that same disk, and is lost if the process is killed. So keep the log elsewhere, or look at `/readyz`.

We also looped that phase: kill a follower, restart it, and freeze it at once. In 136 rounds on overloaded cores, the workers never all stood still for more than 0.7 s. One more run of the loop used up its own 90 seconds, with no stall.

**No mend.** A store whose five disks all stop must not acknowledge anything. The test is unchanged, and will fail again on a machine that does this.
