# Operating it: founding, local clusters, backups and the status page

These were decided by argument, not by building both sides. The figures are from a 32-core
machine that other work kept at a load of 20 to 75, so they show what works, not how fast.

**Founding is never automatic.** The convenient way to deploy is to run `init` before every start
and ignore its refusal. Then a lost volume is formatted as a founder's, and votes as if it had
promised nothing. So systemd and Compose found by hand, and Kubernetes by an overlay that is applied
once. Five Jobs were the other option there; finished pods do not repel each other, so two local
volumes could have been placed on one node.

**Ports for local clusters.** Asking the kernel for a free port gives one from the range that it
also uses for outgoing connections, where a killed replica can lose it before it restarts. A demo
started by hand at port 47379 did fail so, on 48384. Clusters take a block from 12000 to 31400
instead, and hold one port of it open as a lock between test programs.

**The page's history is kept by the replicas,** 300 one-second samples each. Kept only in the
browser, it would be empty for the operator who opens the page after an alarm. The rate is the
voters' median of commands applied, since a sum of own commands would lose a dead replica's past.

**A backup's digest is of the keys alone.** The manifest's digest includes the cover, which a
restored cluster cannot share. Writing the runbook showed a gap: with three disks gone no checkpoint
can be taken, so the survivors' state was out of reach. `backup --salvage` reads it from the folder.

**What running it found.**

- The demo's last step asked for one checkpoint and waited for all five to have it. A replica that
  is still writing lets the next one go by, and on a quiet cluster no other comes: two long runs
  hung. It now asks until they agree.
- One demo got `OOM` while loading 400,000 keys into room for 940,000. A burst through an edge had
  filled the share for unacknowledged replies. Loading again did not show it in 6 tries; with a
  16 MiB bound a test did, in 2 runs of 4. That refusal is now `TRYAGAIN`: no `OOM` in 12 runs,
  7 of which shed commands.
- A backup that failed after an empty write ended as a clean, empty 200. A unit test caught it.

**The demo,** at its defaults; no request failed in any of these runs.

| cores | commands/s | over 20 ms | p99 | longest wait | whole run |
|---|---|---|---|---|---|
| 2, shared with a load of 74 | 5,000 | 22.9% | 148 ms | 290 ms | 44 s |
| 32, load about 45 | 20,000 | 0.40% | 8.7 ms | 113 ms | not timed |
| the same again | 20,000 | 0.36% | 10.0 ms | 108 ms | not timed |

We expected nearly every answer to come from the fast ballot. With all five up, the page showed
27 to about 70%: on one busy machine the third accept often comes before the fourth synced vote.

**The runbook** was followed by a script that took the commands out of the document and ran them, on
six network namespaces with TLS and users. It had a stand-in for `systemctl`, small bounds and a shorter
`--wait`, and the upgrade installed the same binary. Through three replacements and the upgrade, one
client behind the edge counted 1,679 times with no error and no gap.

**A miscount in the demo's verdict.** On two cores it claimed 1.5 million commands for a run of 360,000, because it counted the loader's refused tries. It now counts those that ran. `TestTheVerdictCountsOnlyCommandsThatRan` keeps it so.
